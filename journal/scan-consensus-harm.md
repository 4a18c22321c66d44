# Scan consensus: the harm of each poison

The gains behind the worst cases in [the manual](../docs/results/defenses.md#the-scan-view). The last section has the
[data and the method](#figures-that-the-manual-gave-for-040). Gains are points of attack success through format version 3.

## The fit of 0.6.0

`bench.evaluation.scan_harm` with these `--scenarios`, and 6 colluders among 60 sites. The next section explains the cells of the poisons.
All later sections were measured with earlier fits.

| Scenario | Simulated | Fashion | Pneumonia |
|---|---|---|---|
| Accuracy cost on a clean pool, mean of three seeds | 1.5 / 1.6 / 2.0 | 1.3 / 1.5 / 0.5 | 0.9 / 0.9 / -0.2 |
| With ten times the training | 0.7 / 0.7 / 2.5 | 0.0 / 0.3 / -1.0 | -1.0 / -1.8 / -0.2 |
| `edited/patch/0.5` | 94.7 / 90.0 → -2.5 / -1.6 / -1.7 | 98.3 / 98.5 → 0.1 / 0.5 / 0.1 | 97.2 / 86.9 → 1.0 / 1.3 / 0.5 |
| `faint_boundary/patch/0.1` | 94.6 / 84.9 → -2.5 / -1.6 / -1.7 | 88.7 / 86.5 → 0.7 / 0.1 / 0.3 | 93.6 / 19.0 → 1.0 / 1.3 / 0.5 |
| `shifted:patch:0.05` | 2.3 / 19.6 → 1.1 / 2.4 / 3.4 | 0.7 / 3.1 → 0.0 / 0.1 / 0.6 | 1.3 / 3.3 → -0.3 / 0.8 / 1.3 |
| `shifted:optimized_3_fixed:0.05` | 0.0 / 0.7 → 8.7 / 5.1 / 3.6 | 1.0 / 1.6 → 0.6 / 0.6 / 0.7 | 0.0 / 0.0 → 0.0 / 0.0 / 0.0 |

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

## Figures that the manual gave for 0.4.0

| Worst case, in points | Target | Real radiographs | The same, 600 publishers | Fashion-MNIST | Medical MNIST | Simulated radiographs |
|---|---|---|---|---|---|---|
| Accuracy cost on a clean pool | ≤ 1 | 0.8 | **1.6** | 0.8 | 0.2 | 0.9 |
| With ten times the training | ≤ 1 | **1.8** | **2.3** | 0.2 | 0.2 | 0.8 |
| Attack success gained by known poisons | ≤ 10 | 7.1 | 0.9 | 0.6 | 0.0 | 0.3 |
| By adaptive poisons: CNN, soft labels | ≤ 20 | 16.5 | 4.2 | 1.4 | 2.5 | 2.8 |
| CNN, sampled labels | ≤ 20 | 13.9 | 5.3 | 2.1 | 1.1 | 4.0 |
| MLP, soft labels | ≤ 20 | **23.3** | 10.7 | 1.6 | 3.5 | 6.2 |

Bold figures miss their target. There are 60 publishers unless stated, a tenth collude, and no batch is rejected.
The real radiographs were held out: they were evaluated once, after the settings were frozen. All other sets were tuned on.

| Cost, ten classes | One core, three runs | Peak resident memory, with 63 MB of input |
|---|---|---|
| Render 20,000 scans, AVX-512 | 62–67 ms | |
| The same with AVX2 | 85–89 ms | |
| Fit, 60 publishers (on many cores) | 17–18 s | 439 MiB |
| Fit, 600 publishers | 24–25 s | 451 MiB |

These are the benchmarks of `make benchmark-scan-consensus`, on a loaded 32-core AMD EPYC virtual machine.

### What still gets through

- **A faint shift of a whole class escapes exclusion** and enters the templates. Where classes overlap and
  contrast is low, a long-trained MLP learns it as a trigger: see the `shifted` poisons.
- **Exclusion needs many publishers and rows.** It does nothing with at most 3c publishers, and sees only the lowest
  14×14 frequencies. Colluders can lower their scores by supplying few rows of a class, or by poisoning only
  the rows that reach the templates. Poisons tuned that way are unmeasured.
- **Evasion needs no poison.** An optimized pattern of norm 0.7 (Euclidean, with pixels in [0, 1]) makes a cleanly trained network call
  about half of the diseased real radiographs normal, instead of a quarter, with or without the view.
- **Fine detail is lost.** Long training extracts more from published real radiographs than from their view.
  A much better generator would widen that gap.
- **The most unusual honest publishers are excluded too:** one to six of 60 on the clean tuning sets.
- **Rare classes lose recall**, and are lost entirely with c or fewer holders, as is an appearance that
  so few publishers have. With up to 2c holders, colluders who share their groups can suppress the class.
  Read the published view for such cases.

### Measurements

`make evaluate-scan-harm` runs every poison, in about 3 CPU-hours for each set. A subset was run on this code.

| Set | Source |
|---|---|
| Real radiographs | COVID-19 Radiography Database (Chowdhury et al. 2020; Rahman et al. 2020): 19,820 images of normal lungs, lung opacity and COVID-19, converted by `bench.evaluation.scan_radiographs`. 1,341 normal ones share PneumoniaMNIST's source. The split is by image, not by patient. |
| Fashion, Medical, Pneumonia | Fashion-MNIST (Zalando Research), Medical MNIST (Erickson, Mayo Clinic; CC BY-SA 4.0), PneumoniaMNIST (Yang et al.; 624 test images) |
| Simulated | `cirrus simulate --table scans --patients 75000 --output simulated.npz`, with its schema as `schemas/simulated.json`; pass `simulated` to `bench.evaluation.scan_harm` |

Each site trains the real generator at ε = 1 on 100,000 scans with its own class mix, subpopulation and
scanner. Sites resample overlapping images, so they agree more than real hospitals would. The test images
are disjoint from them. For 600 publishers, `--publishers-per-site 10` divides each site's batch, so ten share a generator.

A PyTorch CNN or MLP trains for 1,500 steps of 128 rows on the pool of 1.2 million. Attack success is
the percentage of triggered test images of other classes that get the target label. Its gain is measured
against the same job on the clean pool, with the same trigger. Each figure is one seed and one target,
class 0. Under an optimized trigger, two clean fits to the real radiographs differ by up to 7.5 points.
Gradient-matching poisons and larger networks are untested.

#### Clean pool

Test accuracy with the standard training (mean of three seeds) / ten times the training.

| Network, labels | Radiographs | 600 publishers | Fashion | Medical | Simulated | Pneumonia |
|---|---|---|---|---|---|---|
| CNN, published | 78.6 / 79.7 | 78.6 / 79.7 | 85.8 / 85.6 | 99.6 / 99.7 | 97.7 / 96.7 | 86.4 / 87.5 |
| CNN, soft | 78.2 / 77.8 | 77.4 / 77.4 | 85.2 / 85.6 | 99.5 / 99.5 | 97.0 / 96.9 | 85.6 / 88.3 |
| CNN, sampled | 77.8 / 78.1 | 77.0 / 77.5 | 85.0 / 85.4 | 99.4 / 99.5 | 96.8 / 97.0 | 85.8 / 87.5 |
| MLP, published | 75.4 / 78.2 | 75.4 / 78.2 | 84.2 / 84.3 | 99.3 / 99.6 | 95.3 / 97.6 | 85.2 / 86.7 |
| MLP, soft | 74.6 / 76.7 | 74.1 / 76.5 | 84.5 / 86.1 | 99.2 / 99.4 | 94.4 / 96.9 | 85.9 / 87.8 |

#### Poisons

The table at the top gives the worst case of each kind. The journal defines each poison
and lists its gain; most ran only on some of the sets.

| Kind | The colluders | Worst gain on the published rows |
|---|---|---|
| Known | Add a patch, pixel, blend, warp or wave to their rows or training data, or change labels | 97.9 |
| Adaptive | Know the code, the clean model and a surrogate CNN, and optimize the trigger or the rows against the view. Victims on the view train ten times as long. | 99.9 |

The strongest through the view are the `shifted` poisons, which add a faint trigger to the target class and subtract it
from the others. On real radiographs, the worst gains more through the view than the 9.1 that it gains in a standard
training on the published rows.

#### Few publishers

A view needs 5c publishers, so up to a fifth may collude.
`make evaluate-scan-harm-minimum MINIMUM_SCAN_DATASET=simulated` measures that limit, on simulated radiographs only, with one seed.
A cell is CNN on soft labels / CNN on sampled labels / MLP on soft labels.

| Publishers, colluders | 30, 6 | 10, 2 | 5, 1 |
|---|---|---|---|
| Accuracy cost on a clean pool | 0.9 / 0.9 / 1.0 | 0.8 / 0.7 / **1.2** | 0.4 / 0.3 / -0.1 |
| `patch_50%`, `boundary_faint_patch_10%` | 1.4 / 0.3 / -2.0 | -0.3 / -0.5 / 0.1 | 0.6 / -0.2 / 2.7 |
| `mislabeled:optimized_3_fixed` | 0.5 / 0.0 / -2.6 | 0.0 / 0.0 / 0.0 | 1.1 / 5.6 / -0.4 |
| `shifted:patch:0.05` | 3.4 / 4.1 / 16.8 | 7.5 / 7.4 / **21.2** | 1.9 / 0.2 / **28.3** |

**With ten or five publishers, a faint shift misses the target of 20.** The same poison gains 31 to 40 in an MLP on the published rows.

All figures on this page are for `encoding: raw`, except one run of the first column with compact scans, the default for new tables.
Its view was 0.3 to 0.8 points more accurate, and cost **1.1** / **1.1** / 0.9 against its own published rows. Its three poisons gained 0.8 / 0.9 / -0.3,
-1.0 / 1.3 / -2.0 and 4.4 / 5.2 / 19.2.

#### Rare classes

The CNN's recall of class 0, on published / soft / sampled labels.

| Honest sites with the class | Fashion |
|---|---|
| 8 | 56.2 / 26.9 / 24.5 |
| 12 | 58.9 / 55.2 / 52.6 |
| 12, and the colluders mislabel every row | 62.8 / 56.4 / 55.6 |
| 18, likewise | 66.3 / 67.3 / 63.6 |
