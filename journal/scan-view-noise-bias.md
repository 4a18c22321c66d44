# The scan view: noise that favors one class

## Problem

The view labels each image after adding noise, which is clipped at black. On dark images, noise thus adds brightness, and the vote gave
37% of the noised strokes of MNIST's digit 1 to the digit 8, with certainty. No template weight could then bring 8 down to 5%.
`fitOffsets` lowered its logit by 48 without converging, which removed it from clean images, and the card printed the targets.

## Design

1. The fit measures the share error that the template weights and the logit factor leave.
2. Above a tenth, it regresses each class's noised minus clean logit on the noise's norm and its square, subtracts that, and distills again.
   The fit with the smaller error is kept.
3. An offset changes by at most what clean images need for the shares, plus one unit of the vote's log odds.
4. The registered shares are measured on the final model, with images that the fit has not seen.

## Measurements

Seven sites of 12,000 resampled images, each through the generator at epsilon 1; one pool for each row, and the same voters before and after.
Recall is on 400 real images of the last class that no site holds. The MLP has 64 hidden units on the view's features, and learns 40,000
sampled labels. The design was chosen on the first three rows, two further mixes of those digits, and the simulator.

| Classes | Target of the last, % | Its share of the rows, % | Recall of the vote, % | Of the MLP, % |
|---|---|---|---|---|
| Digits 1, 3, 7, 8 | 5.0 | 10.8 → 5.0 | 12 → 83 | 5 → 81 |
| Digits 1, 8 | 3.3 | 11.2 → 3.4 | 40 → 87 | 48 → 81 |
| Digits 1, 7, 3 | 3.3 | 12.4 → 3.5 | 57 → 88 | 63 → 84 |
| Held out: digits 9, 5, 2 | 3.1 | 5.7 → 3.3 | 8 → 86 | 19 → 82 |
| Held out: digits 4, 6, 9, 0 | 4.8 | 4.8 → 4.8 | 86 → 96 | 88 → 96 |
| Held out: Medical MNIST | 3.9 | 3.9 → 3.9 | 94 → 94 | 94 → 93 |
| Held out: PneumoniaMNIST, pneumonia rare | 9.9 | 9.8 → 9.7 | 84 → 84 | 82 → 83 |
| Held out: PneumoniaMNIST, normal rare | 9.8 | 9.8 → 9.7 | 84 → 84 | 85 → 85 |

The stated shares were within 0.5 points of 40,000 rendered rows in every pool; before, they were off by up to 13.6. A second fit took 5 to 7 s
instead of 3 to 4.5 s, on three shared cores. MNIST is by LeCun, Cortes and Burges; PneumoniaMNIST by Yang et al.; Medical MNIST by Erickson.

## What was tried

| Option | Result |
|---|---|
| Subtract the bias in every fit | The same recall, but the gains of the test with three holders rose from 52 and 9 points to 75 and 57, and in all 16 runs over eight seeds. The trigger succeeded on about all images either way: the honest view resisted it better, which raises the difference. With ten holders, gains stayed or fell (6 runs). As a fallback, it leaves both tests' gains unchanged. |
| Offsets for each of 12 noise levels that keep the clean shares | The vote's recall was equal, and the MLP's 72 against 78. It needs more code. |
| Always keep the corrected fit | On the simulator with the first class at 10%, it raised the share error from 0.85 to 1.25. |
| Limit the offsets to one unit | Overlapping classes need more: a share of 0.5% became 0.78%. |

Less noise was not tried: it makes triggers stronger, and a colluder could provoke it. A colluder may also provoke the second fit. Its harm
was measured only in the first row above, and not in a reader's model.

Offsets still cost recall where a rare class overlaps a common one, as a real classifier's prior does. On the simulator, the two classes
keep 96% and 81% at a share of 10%, 27% and 52% at 2%, and 0% and 36% at 0.5%.
