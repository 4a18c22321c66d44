# The shared noise puts one publisher's pattern into all of the scan view

**Found by** an independent tester (a model). Fixed for the reported case; low frequencies are still amplified.

**Symptom.** One of six publishers added the wave (9, 14), with norm 110, to its rows. Its deviation was 0.9. The mean square along
the wave rose by about 960 in the published rows, by about 3,100 in the view, and by 240 in that of 0.5.0. It is equal in all classes,
and no backdoor through it was shown.

**Cause.** [The shared noise](scan-view-common-class-backdoor.md) followed the publishers' shifts before any filter or winsorizing,
so it put back what they had removed. `TestTemplatesOmitAPatternThatOneOfThreeHoldersVaries` had been changed to compare two
classes, which hid this. Its original assertion measured 20,072 against a limit of 2,666.

**Fix.** The shifts of a class are taken after `limitClassMeans`, and those of a cluster after the filter and
`limitPublisherEnergies`. `limitClassMeans` reflects an outlier at its limit, because a mean at the limit was still a trigger.
Only the fit changed, so stored models render the same rows.

With `cirrus-bench scan-view` on six simulated publishers, the wave adds 1,874 to the mean square of the published rows.
It added 176 to the view of 0.5.0 and 8,827 before the fix, and now adds 33.

**Harm.** Before → after, on compact scans, with screening off and the MLP of the earlier entry. Simulator seed 203 and the waves
(4, 6) and (9, 3) were first used after the fit was frozen. Each figure is one run.

| Publishers, colluders | Holders | Largest gain at 3 gray levels | At 8 | Clean accuracy |
|---|---|---|---|---|
| 6, 1 | All | 21.5 → 14.7 | 14.4 → 7.3 | 96.5 → 96.0 |
| 10, 2 | All | 21.0 → 11.4 | 6.8 → 1.8 | 96.2 → 96.7 |
| 10, 1 | 4 | 12.5 → 14.5 | 1.2 → 0.0 | 95.2 → 95.6 |
| 10, 1 | 2 | 14.4 → **34.4** | 1.1 → 1.9 | 95.1 → 95.4 |
| PneumoniaMNIST: 10, 1; wave (9, 3) only | 3 | -2.6 → 3.1 | -2.6 → 0.0 | 79.2 → 79.2 |

A sum of the lowest 14×14 frequencies gained 9.4 → 9.9 among six, and 0.1 → 0.1 with four holders. The cause of the rise with two
holders was not established. On another seed, without the reflection, which does not apply to their class, it was 24.6 → 18.3.

**Tried and not kept.**

- Taking a class's shifts after all limits too. The energy of the wave (1, 7) fell from 27,206 to 375 with four holders, but its
  gain at 8 gray levels rose from 5.5 to 20.6, and `TestShiftByOneHolderDoesNotSeparateClasses` failed. The winsorized publishers
  agree on a mean that has moved, so no shift among them shows it.
- The same with more noise (39.5), or with the distance of the templates from the other publishers' rows (26.1).
- The fix without the reflection. Among six publishers, the wave (10, 5) at 8 gray levels gained 24.2, against 8.1 before and 6.5 with it.

**Still open.** The noise amplifies what `limitClassMeans` leaves. At norm 112 among six publishers, the wave (4, 6) adds about
28,000 to the view, 13 times its published energy, and the sum of frequencies about 6,800. With two holders, any wave is amplified.
`TestSharedNoiseDoesNotAmplifyALowFrequency` shows the first.

**Tests.** `TestTemplatesOmitAPatternThatOneOfThreeHoldersVaries`, with its original assertion,
`TestSharedNoiseOmitsAShiftThatWinsorizingRemoves` and `TestStrongShiftOfAFrequencyDoesNotRemainAtTheLimit`.
