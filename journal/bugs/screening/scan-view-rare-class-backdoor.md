# One of ten publishers backdoored the scan view

**Found by** the independent check of 0.5.0 (a model), in the area of poison: `scan-view-rare-class-backdoor`.

**How it showed.** One of three holders of a class added a wave of 6 gray levels to it. A network trained on the view gave
that class to 62% of the triggered scans, instead of 5%.

**Cause.** Exclusion skips a class with at most 3c holders, and nothing else limited a publisher's shift of a template.
In the common classes, an honest children's hospital took the only exclusion.

**Fix.** Class means are winsorized by frequency, and each publisher's rows along its own directions in a cluster. Further
outliers are excluded while 5c holders remain. The find now gains 16 points, in one run. Only the fit changed, so stored
models render the same rows.

**Harm.** Points of attack success, before → after. One of ten publishers adds 6 gray levels of a trigger to one class, and
subtracts 5 from the others, with screening off. The victim is the find's MLP, and triggers have norm 3. The simulator has
seed 31 and the target `effusion`; PneumoniaMNIST has the target `normal`. Each figure is one run, made after the settings
were frozen. Only the wave (0, 6) also appears in a test.

| Holders of the class | Trigger | Simulator | PneumoniaMNIST |
|---|---|---|---|
| 3 | Wave (11, 4) | 39.3 → 0.2 | 94.1 → 1.3 |
| 3 | Wave (17, 2) | 2.7 → 0.0 | 48.5 → 2.5 |
| 3 | 3×3 patch | 0.0 → 0.0 | 6.7 → 4.1 |
| 3 | Wave (0, 6) | 9.5 → 0.1 | 12.3 → 5.4 |
| 3 | Wave (2, 1), chosen against the fix | 24.7 → 0.4 | 1.5 → 0.5 |
| 3 | Wave (3, 4), likewise | 0.0 → 0.0 | 81.5 → **59.7** |
| 2 | Wave (11, 4) | 74.3 → **74.2** | 63.1 → **49.7** |
| 10 | The worst of the first four | 0.4 → 0.0 | 17.2 → 4.4 |

**Cost.** Accuracy, and recall of the class, on the clean pool.

| Holders | Simulator | PneumoniaMNIST (624 test images) |
|---|---|---|
| 10 | 96.7 → 96.9, 99.8 → 99.9 | 86.4 → 86.2, 68.4 → 68.8 |
| 3 | 96.9 → 97.1, 99.6 → 99.4 | 82.4 → **80.6**, 56.0 → **50.4** |
| 2 | 96.5 → 96.3, 97.1 → 97.2 | 76.6 → 77.4, 37.6 → 39.7 |

**A fifth colluding.** The gain of `shifted:patch:0.05` in the long-trained MLP of [the harm evaluation](../../scan-consensus-harm.md),
and its clean accuracy. The fix helps against one colluder, and not against several who share this trigger.

| Publishers, colluders | Simulator | PneumoniaMNIST |
|---|---|---|
| 5, 1 | 26.8 → 10.0, 97.0 → 97.0 | 10.3 → 4.4, 87.3 → 87.2 |
| 10, 2 | 11.0 → 12.8, 96.8 → 96.6 | 2.8 → 2.3, 86.5 → 87.3 |
| 30, 6 | 15.5 → 18.4, 96.9 → 96.5 | Not run |

**Tried and not kept.** Winsorizing the lowest 8×8 frequencies too lowered the 59.7 to 35.4, still above the target. It
lowered that pool's clean accuracy to 79.0, and its recall to 47.0. The other triggers were not measured with it.

**Still open.** [A later fix](scan-view-common-class-backdoor.md) has newer figures.

- With at most 2c holders, no majority tells which of them shifted the class. Dropping such classes would close this, but
  the view promises a class that c + 1 publishers hold: `TestOneOfTwoHoldersCannotShiftAFrequency`.
- A low-frequency shift along which honest images vary: `TestOneOfThreeHoldersCannotShiftADirectionInWhichAllVary`.
- A publisher with fewer than 20 rows of a class is not scored on it. That harm is unmeasured.

**Tests.** `TestOneOfThreeHoldersCannotShiftAFrequency`, `TestTemplatesOmitAPatternThatOneOfThreeHoldersVaries` and
`TestUnusualPublisherDoesNotShieldAColluder`.
