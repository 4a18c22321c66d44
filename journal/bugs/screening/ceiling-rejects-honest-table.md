# Ceilings rejected every honest batch of a table whose columns decide the label

**Found by** a tester (a model), in the fix of [calibration-panel-majority](calibration-panel-majority.md).

**How it showed.** Six equal hospitals had a label that two columns nearly decide. The threshold of `label_pair` fell from
about 500 to its ceiling of 36, and 12 of 12 honest batches were rejected. The first fix missed two checks, as another tester
showed: `label_share` calibrates to 134 if each site has its own class, and `repeated_rows` to 13 if 4% of the patients have any tests.

**Cause.** The ceilings were chosen on tables with moderate effects. An honest odds ratio has no upper limit.

**Fix.** The odds ratios, `repeated_rows`, `outlying_images` and `stamped_pixels` have no ceiling. They keep the limit by the (c + 2)-th largest
site. That suffices for the storage node's checks, which no validator scores.

**Later [fixed](../../calibration-faulty-validator.md).** In a table of about 2c + 2 validators, colluders and one faulty validator can raise the thresholds of
`label_share`, `label_range`, `label_pair`, `label_subgroup` and `label_deficit` to a multiple of that validator's score. The ledger keeps only
each calibration's median, which is then the same as in the honest table above. Requiring c + 2 scores above a ceiling would
let c colluders alone close that honest table. Panels of 2c + 2 scores would separate the two from 2c + 3 sites on; we did not build them.

**Tests.** `TestOddsRatioThatEverySiteSharesPasses`.
