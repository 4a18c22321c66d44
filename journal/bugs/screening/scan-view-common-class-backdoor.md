# Winsorizing made a backdoor of the scan view stronger

**Found by** an independent tester (a model), before the release of 0.6.0: `scan-view-common-class-backdoor`.

**How it showed.** One of six publishers added a wave of 8 gray levels to a class that all hold, and subtracted it from the
others. It gained 43 to 53 points of attack success, against 26 to 35 on 0.5.0, and up to 74 with four holders of ten.

**Cause.** `limitPublisherEnergies`, from [an earlier fix](scan-view-rare-class-backdoor.md), also trims the honest publishers'
privacy noise, which had hidden the shift. On one pool, the attack's success was 10.5% without that function, 34.2% with it, 2.2%
if it limited only the colluder, and 41.4% if it limited only the others. Exclusion was the same in all four.

**Fix.** Every template gets the same Gaussian noise along the publishers' shifts of class and cluster means: six times a
class's shift, in at most 16 directions, and at most 200 gray levels of norm in each. The find now gains 6 and 4 points in two runs, and
`scan-view-rare-class-backdoor` gains 1 in one. Only the fit changed, so stored models render the same rows.

**Harm.** The largest gain in points, with screening off and the find's MLP. Triggers have norm 3: the wave (5, 3), and sums of
the lowest 8×8, 12×12 or 20×20 frequencies with random signs. Amplitudes are 1 to 20 gray levels, but not every pool got
every combination. Triggers, simulator seed 53, its sites and the PneumoniaMNIST site seed 77 were first used after the
settings were frozen. Each figure is one run, and nearly equal settings differ by up to 20 points with four holders.

| Pool | Publishers, colluders | Holders | 0.5.0 | Now | At 8 gray levels: 0.5.0, before the fix, now |
|---|---|---|---|---|---|
| Simulator | 60, 6 | All | 6.6 | 2.7 | Not run |
| | 30, 6 | All | 52.3 | **27.5** | Not run |
| | 10, 1 | All | 34.9 | 14.7 | Not run |
| | 10, 2 | All | 65.5 | **45.0** | 24.6, 17.1, 5.1 |
| | 6, 1 | All | 66.7 | **24.3** | 30.8, 25.5, 7.8 |
| | 10, 1 | 4, one a children's hospital | 66.8 | **63.7** | 42.8, 26.3, 0.3 |
| | 10, 1 | 2 | 89.4 | **66.4** | 86.5, 78.4, 0.0 |
| PneumoniaMNIST | 5, 1 | All | 9.5 | 0.0 | 1.3, 0.5, 0.0 |
| | 10, 1 | 3 | 39.7 | **32.5** | 39.7, 40.5, 11.0 |
| | 10, 1 | 2 | 74.1 | **35.9** | 74.1, 85.1, 10.5 |

Shifts of one class alone, shifts that other rows cancel, random signs and a tenth of the rows gained at most 18.2.

**Cost.** Accuracy on a clean pool, before → after. The fit's time did not change noticeably.

| Pool | Accuracy |
|---|---|
| Simulator: 6, 30, 60 and 600 publishers | 95.7 → 95.3, 94.2 → 93.2, 95.3 → 94.6, 92.8 → 93.3 |
| Simulator, 2 holders of 10, for two classes | 95.4 → 94.3, 91.2 → 91.7 |
| PneumoniaMNIST: 5 publishers; 3 and 2 holders of 10 | 85.7 → 86.1; 79.2 → 81.7, 77.4 → 77.4 |
| MNIST and Medical MNIST, 10 publishers | 92.6 → 91.8, 98.2 → 97.4 |

**Shifts of 1 to 3 gray levels can gain more than in 0.5.0**: 45.0 against 18.8 with two colluders among ten, 63.7 against 40.6
with four holders, and 32.5 against 15.9 on PneumoniaMNIST with three. The cause was not established. The fix stays because the
worst gain is lower in every pool, though with four holders only within the variation between runs.

**Tried and not kept.**

- Winsorizing the lowest frequencies, with no tolerance. It stopped single waves, but raised a dense trigger's success from 68% to 91%.
  Together with the noise, it made no consistent difference.
- Noise along the shifts of classes alone. Rows that clustering discards cancelled the shift, and the success was 39% instead of 8%.
- A norm of up to 300. The trigger of `TestViewHasNoImageWithTheTriggerOfColluders` then appeared in 3 of 2,000 images.
- Against the faintest shifts: 8 or 32 directions, a norm of 100, other weights of the clusters, and no `limitPublisherEnergies`. None
  helped in every pool. Half of the noise only moved the peak to a larger amplitude.

**Still open.** A shift as small as the privacy noise of a class mean: `TestFaintShiftByOneOfThreeHoldersIsNoTrigger`. A children's
hospital still takes the only exclusion among six publishers. `make evaluate-scan-harm`, with its CNN and longer training, was not rerun.

**Tests.** `TestShiftByOneHolderDoesNotSeparateClasses` and `TestRowsThatCancelAShiftDoNotHideIt`.
`TestTemplatesOmitAPatternThatOneOfThreeHoldersVaries` was changed to compare two classes, which hid
[a bug in the noise](scan-view-spreads-one-publishers-pattern.md). That entry has newer figures.
