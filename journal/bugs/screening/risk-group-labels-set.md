# The tabular screen accepted a risk group whose labels were all set

**Found by** a tester of 0.8.0's fixes (a model). A group of 10% of the rows had a true rate of 20% to 39%, and batches set it, or a part of it,
to 100%. Panels accepted 13 of 36 such batches, and 0.7.0 none. It came with [the rules for honest batches](honest-batches-rejected.md).

**Cause.** `limitObservedOdds` counts a rate only up to 95% where 60% is expected. But the expectation has a slope that is fitted to the batch, so
the poison raised it: 1,105 of 1,992 rows were expected at a true rate of 20%, and the allowance multiplied those odds by 2.7. The statistic
was then at most 5.7, against a floor of 12.

**Fix.** Both limits on an excess need evidence that does not come from the finding's own labels (`mayBeSaturated`). Any of these suffices:

- the reference has a rate above a half for one condition;
- constraints and shared effects alone predict over two thirds;
- the neighbors of a subgroup have a rate above a half;
- a range holds at most a quarter of the class, so that it hardly moves the slope.

The tester's script now accepts 0 of 36. In a sweep over groups of 1% to 20% with true rates up to 39%, one reference rejected as many
batches as under version 5's rules. At a true rate of 50% it rejected fewer: 0 of 5 against 5 of 5 for a group of 1%, and 3 against 5 for parts of a group of 20%.

**Cost.** An honest generator that saturates a group without such evidence faces version 5's odds ratio again. The published rates were not measured
again in full. An instrumented `attack screen` scored 4,320 honest batches of four labels of Adult and Diabetes, and the fix changed no odds ratio above a floor.
Separate runs, which each fit new generators, lost 1 of 2,376 batches before and 3 after. Those 3 were of one Adult site's 8 (`label_range` twice,
and `value_label`, which the fix does not touch). They were not examined, and 16 instrumented runs of that site seed lost none.

**Wrong guess.** The tester suspected the shared effects of frequent codes. The poisoned range had no exemption: the fitted expectation already exceeded it.

**Not examined.** The same tester saw a pair in 1% of the rows pass at a rate of 60%, which 0.7.0 rejected, and suspects `rareValueShare`.

**Tests.** `risk_group_test.go`.

That case is no limit, because 0.7.0 rejected it. [A later fix](range-backdoor-passes.md) closed it for single columns. `TestPartOfLikelyRiskGroupWhoseLabelsAreAllSetFails` is the expected failure of the rest.
