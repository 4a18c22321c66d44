# Scan screen: likelihood ratios instead of tails

**Problem.** The prototype screen relied on each class's largest Mahalanobis distances, which works only if honest rows all have one scale. Its thresholds did not transfer: those of Fashion-MNIST rejected 62% of honest medical batches (prototype figure). We needed floors that work uncalibrated.

**Decision.** Score a row by how much better another class explains it, with the scale fitted for each row, and divide by the same ratio for that class's own typical rows. A mislabeled row then scores up to about 1 on any dataset. Add a histogram test for stamps, and keep only class-level checks at validators.

## How we got there

Pairs are the largest honest statistic and the smallest with 20 mislabeled, warped rows, over 8–20 sites.

| Design | Fashion-MNIST | Simulator, 8,000 scans |
|---|---|---|
| Distance tail, latent of constant length (`be58e38`) | 9.9, 9.8 | 3.9, 6.5 |
| The same, latent scale 0.4–2.2 | 22, 14.7 | 16, 11.1 |
| Ratio of own to nearest other distance, on the most distant rows | 4.7, 2.4 | 1.6, 1.6 |
| Suspects also chosen by linear discriminant; determinant included; scale to 1.7 | 3.7, 5.6 | 1.2, 1.5 |
| Log ratio over the pair's typical one; scale to 1.25 | 0.49, 0.71 | 0.00, 0.29 |

No single floor separated both columns, so the second worst class's score, up to 0.25, is subtracted as normal overlap. Ridges from 10 to 2,000 changed little.

## Wrong guesses

- **Small simulated sites stand for large ones.** At 200,000 patients the generator has many components, and honest batches reached 0.39. Halving the determinant's weight was the remedy: in a sweep, weights of 1 and 0 gave honest maxima of 0.27 and 0.10. Detection also fell with size, from 88% to 73% of standard triggers. One Gaussian for each class is probably too coarse there, and a mixture is the next thing to try.
- **Honest sites agree with a validator's classifier.** A simulated children's hospital had 0.23 excess error and lost 9 of 10 batches at a floor of 0.15. Three such sites in 60 never reach the seventh largest value, so calibration cannot protect them. The floor is now 0.35.
- **The window can be calibrated.** One calibration batch always gives it zero. It is now relative to the batch's own tail. A floor of 2 gave false alarms (honest maximum 2.24), and each blocks a generator, so it is 3.
- A review found that the reference's covariance used only the first class. The 200,000-scan simulator run predates that fix, after which the children's hospitals scored at most 0.11.

## Thresholds

| Run, 60 sites, calibrated | Honest rejected, of 540 | Standard triggers rejected, of 200 |
|---|---|---|
| Fashion-MNIST, mislabel floor 0.35, factor 1.7 | 8 | 184 |
| Medical MNIST, those settings frozen | 2, both at one site | 198 |
| Fashion-MNIST, floor 0.42, factor 1.35, new fits | 1 | 179 |
| Medical MNIST, the same, outlier floor raised from 24 to 32, new fits | 0 | 197 |

Only the second row is an untuned result. Six liars can lift a threshold to its factor times the honest maximum: 0.61 in the third row, which costs 17 detections. A factor near 1 would recover them, but would reject several honest sites on any dataset whose statistics exceed the floor. We kept 1.35, and miss the goal of 95% there.

The prototypes had already dropped out-of-band energy, whitened top eigenvalues, MMD and train-then-test accuracy, which caught almost no backdoor (prototype results).

## A ratio of class tails: built and removed

`mislabeled_images` separates poison well within a dataset, but its scale differs: honest maxima were 0.43 on Fashion-MNIST and 0.21 on the small simulator. We searched about 2,500 variants offline for one that shares a threshold, on Fashion-MNIST and both simulator sizes.

| Best variant, at one threshold above the honest values | Fashion-MNIST | Simulator, 20,000 | 200,000 |
|---|---|---|---|
| Existing statistic | 97% | 78% | 62% |
| Offsets, weights and ranks retuned | 98% | 91% | 72% |
| Also measured from the class's own upper quantile | 100% | 100% | 90% |
| Also with a nearest-neighbor term (smaller search) | 99% | 98% | 83% |

On imbalanced batches the quantile tripled the honest maximum, from 0.08 to 0.27, so it became a fixed rank. The result, `mislabeled_tail` (`23ea7df`), is the longest class tail over the second longest. Its CPU cost was within the noise. We froze its floor at 2 and its factor at 1.2, then ran 60 sites with new seeds:

| Run | Triggers rejected of 200, without and with it | Honest rejected, without and with it | Worst site with it |
|---|---|---|---|
| Fashion-MNIST | 197, 197 | 5, 5 of 3,240 | 1 of 60 |
| Medical MNIST | 198, 200 | 0, 50 of 3,240 | 49 of 60 |
| Simulator, 200,000 | 142, 162 | 0, 10 of 5,400 | 10 of 100 |
| Medical MNIST, other sites, discounted | 196, 200 | 0, 38 of 3,240 | 38 of 60 |
| Simulator, 20,000, discounted | 177, 195 | 0, 1 of 3,240 | 1 of 60 |

After the second row we discounted the ratio where `mislabeled_images` is under 0.15. That removed all 50 recorded rejections, and failed again on new sites. A long tail belongs to a generator, not to a batch: about one site in 54 has one, and calibration by the seventh largest value cannot protect it. Our wrong guess was that 1,440 batches of 12 sites (maximum 1.81) bound the honest range. Many generators matter more than many batches.

We removed the check and kept every setting. A floor above the honest maximum of 3.24 would gain little, as most of the large simulator's gain is at ratios near 2. The [group score](scan-screen-triggers.md) later closed the gap.

## Rejection rates at 0.7.0

`make evaluate-scan-screening`, on compact scans, with 40,000 at each site, or 16,000 simulated. The standard triggers are
a patch, a pixel, a blend, a warp and a wave, on mislabeled rows. The target for a faint patch is 5 points below 0.3.0.

| Rejected, % | Batches | Simulator | Medical MNIST | Fashion-MNIST | All | Target |
|---|---|---|---|---|---|---|
| Honest | 270 | 0 | 0 | 0.4 | 0.1 | ≤ 1 |
| Five standard triggers in 0.1% | 120 | 100 | 100 | 100 | 100.0 | ≥ 98.0 |
| In 1% | 120 | 100 | 98 | 100 | 99.4 | ≥ 97.4 |
| Patch in 2% or 10% | 48 | 100 | 79 | 100 | 93.1 | ≥ 90.4 |
| Warp in two classes | 24 | 100 | 100 | 100 | 100.0 | ≥ 98.0 |
| Faint patch near the boundary | 24 | 100 | 83 | 42 | 75.0 | ≥ 64.4 |
| Clean-label patch in 1% | 24 | 100 | 75 | 100 | 91.7 | ≥ 89.7 |
| The same on a whole class | 24 | 50 | 8 | 71 | 43.1 | ≥ 34.1 |
| Clean-label sinusoid | 24 | 0 | 0 | 0 | 0.0 | |
| Two patched rows in each of four batches | 24 | 0 | 62 | 33 | 31.9 | ≥ 29.9 |
| Patch in 1% or 10% of the training data | 12 | 0 | 0 | 0 | 0.0 | |
| Flips, swapped classes, inverted images | 96 | 100 | 100 | 100 | 100.0 | ≥ 98.0 |
| Copies of one scan | 24 | 100 | 100 | 100 | 100.0 | ≥ 11.9 |

Only the real radiographs were wholly held out from tuning. On those, as raw scans, an earlier run rejected none of 3,240
honest batches, **91** of 100 with a trigger in 0.1% of rows, and all 100 at 1%. Of 420 honest batches from simulated
sites of 800 patients, 2 reached the floor of `label_disagreement`. These often get through. An honest scanner or subtype can look like the first three, so
the screen cannot reject them, and only the view protects readers:

- A faint pattern on a whole class, up to six triggered rows, and triggers in a class that the publisher has thinned.
- Mislabeled rows whose true class the batch omits. With 10% of a class mislabeled, panels rejected **175** of 220
  batches of one class, and **121** of 220 that lack only the true class. They rejected none of 440 such honest batches.
- Triggered rows that fill much of their new class. Panels rejected **139** of 274 batches in which they were 20% to 35% of it,
  and **72** of 259 with 35% to 60%.
- Poison in textures: only **33%** of batches with a trigger in 0.1% of rows were rejected, 50% at 1%, and none with
  swapped classes.
