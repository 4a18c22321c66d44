# The scan view as a vote

**Problem.** The fit of 0.6.0 stacked exclusion, cluster filters, limits on means and shared noise. One colluder among ten
still gained 26 to 66 points of backdoor success, and each patch opened another attack. It excluded an honest children's
hospital, moved class shares by 3 to 12 points, and served a view with one class as healthy.

**Decision.** Each publisher trains one voter. Labels are the winsorized vote, distilled into one network, on images from one
robust Gaussian for each class. [The design](../docs/design/scan-consensus.md) has the steps.

*Gain* is the attack success of a model trained on the poisoned view, minus that on the all-honest view, in points. Unless stated,
figures are for an MLP and the strongest attack that we knew: the colluder republishes honest rows, shifted by 25 gray levels along
the frequency (4, 6), toward `pneumonia`. They come from two simulated tuning pools of ten, each with two MLPs. One run varies by
about 3 points, so only means of four mean much. 0.6.0 gained 31.5 on the first pool, at 94.4% accuracy.

## What each change did

| Change, each on the rows above it | Gain | Accuracy, 10 / 60 publishers | Kept |
|---|---|---|---|
| Voters with input noise of 30, one run | 27 | 94.3 | no |
| Noise of 100 and doubled logits, one run | 11 | 90.0 | yes |
| Each voter's biases refitted on its own clean rows | 7.0 | 92.8 / 90.3 | replaced below |
| Winsorizing *c* values instead of trimming 30% | 7.3 | 92.4 / 89.9 | yes: it is simpler, and bounds the vote directly |
| Boundaries centered on the consensus Gaussians | 10.8 | 93.5 / about 93 | yes |
| No refit of each voter's biases | 11.5 | 93.7 | yes |
| Probes from voters' gradients only | 6.0 | 93.4 | yes |

- **Heavy voter noise ruined a class with three holders** in a Python prototype, by 12 points of accuracy, so we planned two kinds of
  voter. The cause was not the noise itself: soft votes let the class's low share outweigh the evidence. Doubling the logits removed
  the loss, and one voter serves every pool.
- **Noise biases a voter.** At 60 publishers, 447 of 455 errors were diseases called `normal`. A voter that has only seen noisy
  images takes every clean one for the class that varies least. Refitting biases on a voter's own rows did little, because
  privacy noise makes those rows separable. Centering on the consensus Gaussians raised the vote from 90.9% to 94.2%.
  It also raised the gain, because the boundary moved toward the attacker's target.
- **Probes along publishers' class means did harm.** With only those, the gain was 16; with both kinds, 10.8; with only gradients,
  2.5 and 6.0 in two sets of runs. Without any probe it was 12.5, against 7.3. We had expected the means to matter most, because
  leaving the colluder out of the Gaussians halved the gain, from 10.8 to 4.

## A second round

Three new pools and more attacks showed two faults, so we tuned again on the first two pools, and report on three further ones.

- **The probes were themselves a channel.** A shift that couples a trigger to the class difference gained 9.5, while the vote gained
  1.4. The colluder's probe tells a reader's model that the trigger cancels that difference. The model relies on the difference more
  than the vote does, so it learns the trigger. A quarter of the probes now follow those *shortcuts*, labeled by the vote. Over five
  attacks on two pools, the mean gain fell from 5.6 to 3.3, which is only about two standard errors. Half of the probes did no better than none.
- **A class with three holders lost 3.6 points of accuracy.** Its low share was added to the logits, although the templates' weights
  already produce it. With the whole log share, half of it and none, accuracy was 89.0, 92.8 and 93.9.

## What failed

| Idea | Result |
|---|---|
| Shrinking the class means toward each other in directions of low variance | Gain 12 to 17 against 9 on the first pool, and 0.7 to 1.7 points less accurate |
| Twice the pixel noise; probes of 1,100 or 1,200 instead of 700 | 12 and 14 against 9; 11 against 11 |
| Voter noise of 130 or 150 | The same gain, and 1.5 to 3 points less accurate |
| Voter noise of 75 | 8.5 against 7.3, and 1.2 points more accurate, before centering |
| Lower weights for holders whose class means are far from the consensus | The coupled shift gained 11 against 7: the colluder first moves its means to the pool's, so honest holders lose weight |
| Drawing probes in proportion to the voters' weights | 7 against 9.5 on that attack, and 4 against 1 on the plain shift |
| Weight exponent 12 instead of 4 | 7.8 against 10.8, within the noise; it would all but exclude half of the honest voters |

## Why a gain remains

A publisher's deviation from the others is one vector, whether it is privacy noise or a trigger. Any linear summary that treats
publishers alike therefore keeps 1/*n* of a trigger no longer than honest noise. The vote escapes that by being nonlinear: at a
triggered image, the colluder is the extreme value, and is clamped. A reader's model learns mostly the linear part, and probes teach
it some of the rest. So readers can download the vote itself.

## Adaptive attacks

An independent evaluator (a model) then optimized triggers by gradient, and gained about 60 points with one colluder among ten.
None of these changes helped against its strongest attacks. Cells are the gains on the two tuning pools.

| Change | Trigger optimized against the vote | Trigger coupled to a reader's residual | Both |
|---|---|---|---|
| None | 35, 57 | 29, 21 | 42, 66 |
| Probes in proportion to the voters' weights | 52, 31 | 25, 20 | |
| That, and winsorizing three values instead of one | 57, 56 | | |
| Probes of 250 instead of 700 | 50, 36 | 11, 10 | 68, 50 |
| No probes | 47, 32 | 2, 3 | |

The probes are the whole channel of the second attack, but weaker ones raised the plain shift's gain with two colluders from 1 to 16.
The first attack picks a trigger on which the vote already succeeds for 70% of images and a reader's model for 20%, so a small push closes
that gap. The next thing to try is a vote that ignores universal triggers, by adversarial training of the voters or of the distilled network.

The evaluator also found that one colluder could have a class withheld although 2*c* + 1 honest sites held it, by choosing the reference class or
raising the share that makes a holder. The reference is now the class that serves the most, and holding depends on no other publisher.
On the same pools, 0.6.0 was 0.1 to 1.7 points more accurate, moved shares by 1.0 to 5.5, and gave the plain shift 13 in an MLP and 8 in a CNN
(24 in both on three other pools). The manual's table of known attacks was measured before that and the fixes of the shares below.

## Class shares

The view was first up to 1.5 points from the publishers' mean shares. We blamed winsorizing, and widened its limits by half of their
range, which seemed to help. The real cause was a bias of 0.9 to 1.4 points toward the largest class: the shares were fitted on the
network before its rounding. Fitted after it, they are within 0.25. Winsorizing does matter with two colluders among ten, because honest
shares are skewed: the error is 0.9 to 1.2 with half the range, and 0.1 to 0.4 with all of it, which we kept. Template weights are fitted before logit offsets, since they move no boundary.

## No model for one class

A fit that finds fewer than two served classes registers a *refusal*: a withdrawal entry with the fit's sources and a reason. Every
client, also of 0.6.0, already shows a withdrawal's reason, and the sources tell nodes when to fit again. Reporting it as a failed
fit would have kept an older one-class model in service.

## Cost and format

Sixty voters would take 14 times the operations of a render, so one network of 128 hidden units imitates them. With Gaussians of
rank 64, a batch renders in 105 to 108 ms, against 102 to 140 for format 3, on one core of a busy machine. A model has about 0.9 MB
instead of 4. A voter trains in 0.5 s, and the rest of a fit takes 5 CPU-seconds for ten.

Format 3 could have held an approximation, as many templates with a probe among the loadings of each. Readers of 0.6.0 could then
draw rows themselves. We did not try it: it allows 160 probes, and labels before the warp. Those readers download rendered files
instead, which we checked to be byte for byte those of a new reader.
