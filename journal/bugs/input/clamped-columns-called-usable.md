# The quality report called a generator with clamped columns usable

The independent check of 0.5.0 (a model) gave three columns wrong units, and trained with `--accept-issues`. Every
temperature was clamped to one value, and the verdict was "usable".

**Cause.** The report compared the sample with the records after clamping, and the two agreed.

**Fix.** `judgeInput` reads the counts on which a fit's refusal rests, here without noise, and names each column that was
misread. It also names one that is mostly out of range under a mapping that allows it. The verdict says that it cannot see
swapped labels, or a wrong unit within a column's range.

**Cost.** None. Nothing about the verdict leaves the site.

**Test.** `TestVerdictNamesMisreadColumns`.
