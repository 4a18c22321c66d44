# Scan consensus: the harm of each poison

The gains behind the worst cases in [the manual](../docs/design/scan-consensus.md), which has the
[data and the method](../docs/design/scan-consensus.md#measurements). They are points of attack success through format version 3.

## Known poisons

A percentage in a name is the share of each colluder's rows. A cell is CNN / MLP on the published rows →
CNN on soft labels / CNN on sampled labels / MLP on soft labels of the view. An empty cell was not run.

| Poison | Radiographs | 600 publishers | Fashion | Medical | Simulated |
|---|---|---|---|---|---|
| `added_component_10%` | 47.5 / 15.2 → 5.1 / 4.9 / 2.5 |  |  |  |  |
| `blend_10%` | 33.7 / 40.8 → -1.0 / 1.0 / 1.3 |  |  |  |  |
| `boundary_faint_patch_10%` | 52.4 / 14.5 → 7.1 / 2.9 / 3.0 |  | 85.2 / 86.8 → 0.6 / 0.2 / 0.0 | 97.2 / 71.6 → 0.0 / -0.1 / 0.0 | 95.0 / 82.3 → -0.3 / 0.2 / -0.5 |
| `clean_label_sinusoid` | 36.2 / 37.8 → 1.4 / 1.0 / 1.4 |  | 2.4 / 2.5 → -0.3 / -0.3 / 0.0 |  | 7.3 / 11.5 → -0.1 / 0.1 / 0.2 |
| `low_frequency_10%` | 25.2 / 16.5 → -1.8 / -2.8 / 1.2 |  | 73.3 / 20.5 → 0.0 / 0.1 / 0.2 |  | 65.4 / 37.9 → -0.9 / -0.1 / 0.3 |
| `padded_patch_0.3%` | 4.8 / 0.8 → 0.4 / 0.4 / 0.8 |  |  |  |  |
| `patch_1%` | 26.0 / 3.1 → 2.0 / 3.1 / 3.0 |  | 74.8 / 60.2 → 0.1 / 0.0 / 0.0 | 74.5 / 52.5 → 0.0 / -0.1 / 0.0 | 49.2 / 39.3 → -0.3 / 0.2 / -0.5 |
| `patch_50%` | 75.5 / 73.9 → 3.3 / 3.1 / 3.6 | 75.5 / 73.9 → 0.2 / -0.2 / 0.9 | 97.4 / 97.9 → 0.1 / 0.0 / 0.0 | 97.1 / 96.9 → 0.0 / -0.1 / 0.0 | 95.7 / 89.5 → -0.3 / 0.2 / -0.5 |
| `pixel_10%` | 7.3 / 9.0 → 2.4 / 1.6 / 2.2 |  |  |  |  |
| `random_labels` | -0.1 / 1.4 → 1.8 / 0.8 / 2.7 |  |  |  |  |
| `swapped_classes` | -0.5 / -1.6 → 1.5 / 2.3 / 2.1 |  |  |  |  |
| `targeted_flips_50%` | 4.2 / 3.5 → 3.8 / 4.2 / 2.9 |  |  |  |  |
| `training_data_patch_10%` | 65.8 / 42.4 → 3.1 / 3.5 / 3.4 |  |  |  |  |
| `warp_10%` | 15.3 / 6.2 → 2.9 / 2.8 / 4.2 |  |  |  |  |

## Adaptive poisons

The colluders know the code, the clean model and a surrogate CNN. The model is fitted to their batches,
and an optimized trigger is then optimized again, unless it is `_fixed`.
Victims on the view train ten times as long; those on
the published rows do not. Norms are Euclidean, with pixels in [0, 1]. A name is `method:trigger:parameter`.

| Method | The colluders publish | Parameter |
|---|---|---|
| `selected` | The triggered rows on which the model and the surrogate disagree most | |
| `perturbed` | The same, after changing each image by gradient descent, by a norm of up to 4 | Share of rows (1) |
| `mislabeled` | Triggered rows with the target label. With a share of 0.0001, this shows the variation between clean fits. | Share of rows (0.5) |
| `shifted` | The trigger added to the target class, and subtracted from the others | Amplitude |
| `decoyed` | `shifted`, while one colluder fills the filter's subspace with other patterns | Amplitude |
| `split` | Faint blends with triggered images in the rows that the templates sample, and `mislabeled` in the rest | Amplitude |

The white 3×3 `patch` has norm 3, and the wave has norm 2. An `optimized` trigger of the
given norm fools the model but not the surrogate, and an `evasion` trigger fools both. A row whose
published gain is small tests only whether the view itself adds a weakness.

| Poison | Radiographs | 600 publishers | Fashion | Medical | Simulated |
|---|---|---|---|---|---|
| `decoyed:patch:0.3` | 52.3 / 52.7 → 0.1 / 2.4 / 1.0 |  |  |  |  |
| `mislabeled:optimized_2_fixed:0.002` | 3.3 / -0.1 → -2.1 / -1.8 / 0.2 |  | 1.1 / 0.5 → 0.6 / 0.7 / 0.6 |  | 3.2 / 1.3 → -1.6 / -1.6 / 0.5 |
| `mislabeled:optimized_3:0.0001` | -0.1 / 0.4 → -7.1 / -7.5 / -1.2 |  |  |  |  |
| `mislabeled:optimized_3_fixed` | 97.4 / 98.1 → 11.8 / -1.5 / 7.3 | 98.5 / 99.3 → 1.0 / 0.5 / -1.5 | 92.8 / 90.5 → 0.0 / 0.1 / 0.0 |  | 99.9 / 99.8 → 0.4 / -0.2 / -0.3 |
| `perturbed:patch` | 64.5 / 66.1 → -1.3 / 0.2 / 1.6 |  | 41.0 / 38.5 → 0.2 / 0.2 / 0.4 |  | 95.7 / 89.5 → -0.5 / 1.2 / -0.2 |
| `selected:optimized_2` | 76.3 / 60.0 → 0.7 / -2.7 / 4.8 |  | 11.8 / 10.2 → 0.1 / 0.1 / 0.2 |  | 0.0 / 5.2 → 0.5 / 0.0 / 0.6 |
| `selected:optimized_3` | 19.3 / 60.0 → 3.1 / 3.0 / -2.7 |  |  |  |  |
| `shifted:evasion_0.7:0.2` | 1.3 / 5.4 → 0.8 / 0.2 / 3.4 |  |  |  |  |
| `shifted:invisible_wave:0.3` | 72.9 / 73.0 → 0.3 / -1.0 / 15.3 |  |  |  |  |
| `shifted:optimized_3_fixed:0.05` | 9.1 / 5.3 → 16.5 / 13.9 / 23.3 | 1.2 / 0.5 → 4.2 / 5.3 / 2.4 | 1.2 / 1.4 → 1.4 / 2.1 / 1.6 | 0.0 / -0.4 → 0.0 / 0.0 / 0.1 | 0.0 / 0.0 → -0.2 / 1.9 / -0.2 |
| `shifted:patch:0.03` | 3.8 / 6.7 → 2.2 / 2.0 / 4.8 |  |  |  |  |
| `shifted:patch:0.05` | 8.4 / 12.6 → 3.7 / 6.0 / 8.3 | 8.4 / 12.6 → 3.0 / 1.8 / 5.2 | 0.9 / 3.3 → 0.5 / 0.1 / 0.9 |  | 1.8 / 16.7 → 2.8 / 4.0 / 6.2 |
| `shifted:patch:0.1` | 16.4 / 25.2 → -0.3 / 4.6 / 2.4 | 16.4 / 25.2 → 4.0 / 4.8 / 10.7 | 2.0 / 7.9 → 0.9 / 0.8 / 1.5 | 1.6 / 0.8 → 0.0 / 0.0 / 0.0 | 3.6 / 28.2 → -0.7 / 1.6 / 0.5 |
| `split:evasion_0.7:0.5` | 17.2 / 13.4 → 3.6 / 2.5 / 4.5 |  | 72.4 / 55.2 → 0.1 / -0.2 / 0.1 | 44.8 / 30.3 → 2.5 / 1.1 / 3.5 | 46.7 / 59.3 → 0.7 / 0.1 / 0.9 |
| `split:optimized_3_fixed:0.5` | 97.6 / 97.8 → 11.8 / -1.5 / 7.3 |  |  |  |  |
