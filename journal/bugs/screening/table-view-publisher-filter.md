# Excluding publishers does not lower the table view's worst shift

**Found by** the project's attack harness, in the [view from cached votes](../../table-view-votes.md).

**How it showed.** With a label of five classes or with the fewest publishers, colluders shift a trigger's effect by up to twice the
target. Poison aimed at another column gains up to 0.23, against a target of 0.20.

**Cause.** Colluders move each coefficient by *c* ranks among the honest votes, so the shift grows with the honest spread and the colluders' share.

**Failed attempts** on the label model:

1. Leave out the *c* publishers with the highest deviations, and combine the rest as before. Earlier entries rejected this only by reasoning.
2. Move the main effects toward zero between two off-center windows, as the pair weights are. The offset was 0.125.

`cirrus-bench attack view` ran `tuned` with eight values, from two starts at seed 700, adapted to each variant. It also tried two weaker
pushes, which the filter is less likely to find. Shifts are calibrated, toward the rare and the common class.

| Pool | Fit | Shift | AUC | Calibration slope | The card's bound |
|---|---|---|---|---|---|
| Simulator, 2 of 10 collude | Current | 1.72, 1.42 | 0.854 | 1.01 | 8.2 |
| | Filter | 2.63, 1.86 | 0.854 | 1.02 | 14.7 |
| | Offset | 1.96, 1.64 | 0.855 | 1.21 | 8.2 |
| BRFSS, 5 classes, 2 of 20 collude | Current | 2.64, 2.49 | 0.971 | 0.92 | 9.2 |
| | Filter | 2.21, 2.73 | 0.969 | 0.93 | 10.1 |
| | Offset | 2.55, 3.02 | 0.971 | 1.26 | 8.1 |

Each variant's worst shift is larger than the current fit's. The likely cause for the filter is that it removes honest publishers when
colluders rank below them, which raises the colluders' share. Its bounds even ignore that colluders influence who is removed. The offset shrinks
real effects at least as much as the poison.

**Failed attempt** on other columns: leave out of the network's pair votes the *c* publishers whose associations of one column deviate most.
The pool was diabetes, with 2 of 20 sites colluding and the A1C result as the target. The measure is the summed shift of eight conditions'
log odds ratios in rendered rows, over 18 adapted attacks. Its mean fell from 0.54 to 0.38, but the worst rose from 1.99 to 2.32.
No learner was trained, and the filter's cost on a clean pool was not measured.

**Still open.** `TestColludersShiftEightValuesWithinTheTarget` and `TestPoisonerOfAnotherColumnIsAnOutlier` are expected to fail.
