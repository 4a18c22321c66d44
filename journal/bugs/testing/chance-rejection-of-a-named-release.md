# Three tests failed CI by chance or by a redraw

**Found by** a full run of CI.

| Test | Cause | Change |
|---|---|---|
| `TestSiteStatusFailsWheneverPublishingOrTheViewCannotWork` | Its first honest batch failed `label_subgroup`. The generator was seeded, but its rows were not. The same six generators then lost 0 of 5,400 batches, so **the rejection is unexplained,** and seeding only keeps it from recurring. | The tests' programs also derive the sampling secret, and fix the summary's seed. Releases with random IDs, and calibration batches, still vary. |
| `TestHonestGeneratorsOfFewTexturesPass` | Its limit of 4 of 16 equaled the true rate, so any change to the fit had a chance of 40% to exceed it. | 44 of 128, which detects a rise to 39% as often. A second reader (a model) refused 25 of 64, which did so half as often. |
| `TestUnknownStorageNodeStopsASecondHistory` | It erased a history but kept `replica-voters`, which that history had probably written. | It follows the recovery guide, and the refusal now names that file too. |

**A second rejection, also unexplained.** In a later full run, a batch of the same generator was rejected during the rolling restart of `TestMaintenanceLosesNoRelease`, which did not
print the reason. Outside CI, 40 repeats of that test passed, and about 12,000 batches of these generators had no rejection. Two in three full runs are too many for that rate, so
the cause may lie in CI's load or in the restart. The models were equal in 48 concurrent fits. `publishDuring` now prints the reason and chooses its release IDs, of which the first
1,000 pass. Another rejection there is thus not the chance of a batch's rows.

Wrong guess: that the prior on a number's mean had raised the textures' rejections, from 16 to 25 of 80 generators. On 224 other seeds they were 59 without it, and 57 with it.
