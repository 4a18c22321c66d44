# Scan generator: deformable templates with bounded scales

**Problem.** The prototype, a per-class mixture of low-rank Gaussians plus pixel noise, scored 82.7% on Fashion-MNIST and 93.8% on MNIST at ε = 1, δ = 1e-9 (prototype figures). It protected one row, not one patient. Its samples were grainy, and its log-normal scales gave tails in which poison hides.

**Decision.** Register each real image to a released template with a 32-parameter smooth warp, and fit the mixture to warp, contrast and aligned appearance together. Registration reads one image and released values, so it costs no budget. Texture gets a released spectrum, and every per-image scale is bounded. The test sets gave 83.2% and 96.2%.

Figures below are Fashion / MNIST accuracy of the small CNN at ε = 1, fitted to 50,000 training images and measured on the other 10,000. Both sets were tuned on. Single runs vary by about 0.4.

## The first attempt lost

| Version | Accuracy |
|---|---|
| Warps; latent of constant length; white texture | 81.5 / 94.4 |
| The same without alignment | 82.5 / not run |
| Warp stiffness 2 instead of 0.5 | 83.3 / 94.0 |
| Warp stiffness 0.15 | 79.4 / 93.9 |
| Latent scale uniform in 0.4–1.6 | 82.4 / 95.9 |
| Sharpening 0.3, against the blur of two resamplings | 82.1 / 94.0 |
| Twice the components | 82.1 / 95.1 |
| Fixed warp jitter | 81.5 / 95.4 |
| Six alignment steps instead of three | 81.6 / 94.4 |

Each row changes the first one alone. We expected realistic digits to be enough, and they were not: the classifier also needs samples near the class boundary.

## Factorial runs

One-at-a-time runs were too noisy, so later rounds varied 9–18 settings at once over 16–32 runs and fitted a linear model. Standard errors are 0.1–0.3.

| Change | Its own gain | Kept |
|---|---|---|
| Released texture spectrum instead of white noise | +0.9 / +0.3 | yes |
| Black level 0.04 → 0.14 | +0.6 / +0.5 | 0.1 |
| Share of component means 0.12 → 0.30 | +0.8 / +0.2 | 0.25 |
| Share of clustering 0.17 → 0.06 | +0.2 / +0.2 | 0.08 |
| Frequency exponent 0.10 → 0.35 | +0.5 / 0.0 | yes |
| Covariance clipping 0.6 → 0.8 radii | +0.3 / +0.4 | yes |
| Warp jitter in proportion to the fitted warp variance | −0.1 / +0.3 | yes |
| Eigenvalue shrinkage 2.0 → 3.6 | +0.5 / −1.0 | 2.8 |
| Masking loadings by the texture amplitude | −0.2 / −0.1 | no |

The two datasets pull in opposite directions: MNIST gains from any added variation and Fashion loses. One whole round was void, because a shared jitter slice was rescaled once per component. Only looking at the samples showed it.

## Built and dropped

| Design | Result | Commit |
|---|---|---|
| Tone curve matched to a released intensity histogram | 83.1 / 96.3, against 83.1 / 96.2 for a fixed black level | `335d5e2` |
| Joint singular-value denoising of all classes' covariances, in frequency blocks | 82.0 / 95.6. Samples show ringing, probably because leading eigenvectors lose their high frequencies. | `335d5e2` |
| Shrinking covariances between mirror-even and mirror-odd features | −0.2 / −0.4 | `d02f0bb` |

The prototypes had already dropped relabeling with a private classifier (80.3 on Fashion), autoregressive pixel histograms (80.4) and edge-energy matching (80.1), all prototype figures.

## What limits it

In the joint-denoising variant (82.0), we divided one release's noise by eight at a time. Covariances gave +2.0. Means, clustering and either texture release gave at most +0.3. Reaching 85% needs a cheaper estimate of the covariance, and probably a better model too.

## Tails

| Latent scale | Accuracy | Honest outlier score on Fashion, median |
|---|---|---|
| 0.4–1.7, skewed to small values | 83.2 / 95.7 | 14.6 |
| 0.4–1.45, uniform | 83.5 / 95.8 | not run |
| 0.4–1.25, skewed to large values | 83.2 / 95.7 | 8.0 |

Plain images matter and extreme ones do not, so the scale is uniform in 0.4–1.3. Texture is what still looks grainy: lowering its scale from 1.8 to 1.1 cost the deep network 1.9 points on Fashion (one run each), so it stays near the measured amplitude.

## Patients

Each patient keeps at most `RowBound` rows, and every release declares `RowBound` times a row's norm. Classes still share one budget: a patient with fractions fᵢ of their rows in each class loses ρ·Σfᵢ² ≤ ρ. Scatter matrices use an integer norm of 512 in chunks of 64 rows, so that the float32 kernel is exact.

## Figures that the manual gave for 0.4.0

A patient contributes at most `max_rows_per_patient` scans, in any classes. Noise grows in proportion to that bound, so keep it near what a typical patient has. A class whose count is within the noise (under about 170 scans at ε = 1 with one scan per patient) is left out. If every class is, samples are plain gray. A component that is both noisy (under about 460 scans) and under a quarter of its class's average size is also left out.

Accuracy on real test images of networks trained on 60,000 raw samples, at ε = 1 and δ = 1e-9, mean of two or three fits (`make evaluate-scan-quality`):

| Data | Two convolutions | Five convolutions |
|---|---|---|
| Fashion-MNIST (Zalando Research) | 83.6% | 81.3% |
| MNIST (LeCun, Cortes, Burges) | 96.1% | 96.9% |
| Medical MNIST (Erickson, Mayo Clinic) | 98.5% | 98.3% |
| PneumoniaMNIST (Yang et al.), 4,708 scans | 81.6% | 78.1% |
| Fashion-MNIST at ε = 10, one fit | 86.2% | 85.0% |
| MNIST at ε = 10, one fit | 97.3% | 98.1% |
| Real Fashion-MNIST, one run | 89.9% | 92.1% |

Settings were tuned on parts of the Fashion-MNIST and MNIST training sets.

### Speed

One core of an idle 32-core AMD EPYC virtual machine with AVX-512, for 20,000 simulated scans, as the median of three runs of `make benchmark-scans`. A busy machine can double these times.

| Step | Time |
|---|---|
| Sample raw scans | 80 ms |
| Encode; a compact table samples somewhat faster | 20 ms |
| Decode | 18 ms |
| Storage checks | 52 ms |
| Summary | 3.6 ms |
| Validator checks | 0.6 ms |

A fit takes 0.4 CPU-seconds for 5,000 scans, 2.5 for 20,000 and 27 for 200,000. Two million take 20 s on 16 cores and 3.7 GiB, the scans included (`go test -bench Fit ./internal/privacy/generator/scan`).

Without AVX-512 or AVX2, the kernels fall back to much slower portable Go.
