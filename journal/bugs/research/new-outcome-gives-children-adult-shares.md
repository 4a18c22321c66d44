# A new outcome gave children the adults' shares

**Found by** a developer of 0.8.0 (a model). One of three children's hospitals recorded a new outcome, in 5% of its rows, and the view gave the children the adults' 50%.

**Cause.** A [new column](new-column-gives-children-adult-values.md) that at most *c* members of a stratum hold is missing there. Outcomes were exempt, because the chain and the label models cannot draw a missing one.

**Fix.** The model lists the outcomes that each stratum lacks. They are drawn as before, and then made missing, with NaN predictions. Readers already accept that in the published view.
The one holder's share is no option, since a colluder could then set it. Dropping the stratum would lose its earlier outcomes.

**Cost.** Such a model has format version 4. A reader of 0.7.0 has storage nodes render it, and then refuses the missing cells with an error.

**Test.** `TestStratumGetsNoOtherSharesInANewOutcomeThatFewMembersHold`, which now covers a number too, and zero to two holders.
