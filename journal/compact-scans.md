# Compact scans

## Problem

A batch of 20,000 scans had 15.7 MB, and 39 MB with redundancy. It took 1.3 s to cross a 100 Mbit/s link, and it crossed
two in turn, because each of six or more validators downloaded it. One machine screened under 1,000 batches a minute.
Yet the generator's samples hold little detail: their fine texture is noise.

## The record

Each image is a fixed record of its 240 lowest DCT frequencies, in 15 bands that each have a scale. With no header,
length or entropy coder, every byte string is an image, so a batch still has no free-form field. The screen sees the
decoded pixels, so a poison that is crafted as records is one that a raw batch could also carry.

These options lost in a prototype, and were not built again:

| Option | Bytes | Why not |
|---|---|---|
| 8 gray levels, entropy-coded | 148–163 | Larger, with 784 symbols to decode |
| The lowest 98 frequencies, a byte each | 98 | MNIST fell from 96.4% to 89.6% |
| One quantizer step and Huffman codes | 55–135 | The best size for an error, but variable sizes and a parser for untrusted bytes |
| The same record with 208 frequencies | 78 | It lost a quarter of the faint patches' detections |

## 112 or 144 bytes

The larger record gives every frequency at least 4 bits ("Encode an image in 144 bytes", 5b0f892). Batches rejected of 100,
on five sets, with the same generators and the unchanged screen:

| Poison | Raw | 112 bytes | 144 bytes |
|---|---|---|---|
| Five standard triggers in 0.1% of the rows, of 500 | 500 | 499 | 499 |
| Faint patch on boundary rows | 86 | 85 | 87 |
| Clean-label patch, 1% | 76 | 72 | 72 |
| Clean-label patch on a whole class | 46 | 40 | 38 |
| Two patched rows in each batch | 19 | 19 | 18 |

The wrong guess was that more bits would restore the clean-label patches. They are lost to the dropped frequencies, not to
quantization: a white patch rings, the ringing is clamped, and its pixels spread over several histogram bins. So the record
stayed at 112 bytes, and two checks changed for compact tables.

- **`stamped_pixels`** required three nearly empty bins below the stamp's, and now also tries one. Of ten variants, compared on
  stored histograms of seven sets, this kept honest batches lowest (at most 6.2, against a floor of 12). Summing three bins beyond
  the gap separated poison better, but honest batches of the large simulated sites reached 10.1.
- **`class_pattern`** sees about a tenth less of a clamped patch, so its floor is 3.5, not 4. Honest batches reached 2.5.

On new sites (seed 5000), raw and compact gave 997 and 998 of 1,000 standard triggers, 89 and 88 faint patches, 127 and 129 of 200
clean-label patches, and 19 and 17 for two patched rows. The narrow gap did not help where it was meant to: Fashion-MNIST's
clean-label patch stayed at 17 of 20, against 20 raw. It gained 4 of 20 on PneumoniaMNIST instead. The final figures, on a third
seed, are [below](#figures-that-the-manual-gave-for-040).

## An exact decoder from float32 products

Every reader must get the same pixels. The prototype did that in wrapping 16-bit arithmetic, which needs a long unrolled
kernel, and took 0.45 s for a batch in NumPy. With a basis rounded to 8 bits, and one rounding between the two passes, no sum of any
record reaches 2²⁴. Then float32 is exact in any order, so the existing matrix kernels decode, and so does any BLAS: a NumPy
decoder agreed bit for bit on 1,000 random records, and took 0.09 s.

Quantizing in plain Go (0190dc8) was the second wrong guess. It took 55 ms in a loop over one image, but about 100 ms on real samples,
probably for mispredicted clamps. Two small AVX2 loops replaced it. Limiting the frequencies to a block of 16×16, not 17×17, fills
whole vectors. Together they cut the encoder from about half of the site's work to a quarter.

## Validators score a summary

A validator used only class means, variances from a secret sample, and its classifier's errors on every row. Decoding would have
cost each of them four times what scoring did. The storage node now computes means and variances once, and sends the coarse
features of the sample, 188 kB in all. Nothing in it is a search, so a publisher cannot adapt to it.

The error rate now comes from 1,024 rows, and varies by 0.015. Random labels on PneumoniaMNIST score about 0.36, next to the floor
of 0.35, and their rejections fell from 58 to 54 of 60. With a floor of 0.32, compact batches gave 60. Honest batches reached 0.15.

## Each change's gain

`main_job_scans.json` with 20 sites, 15 s and `--seed 77`, on an otherwise idle 32-core AMD EPYC virtual machine, in three
alternating runs of one commit. Both arms have panels at the storage node, and the sites and 60 readers share the machine.

| Offered each minute | Batches | Accepted a minute, in the window | CPU ms a batch | p99 | Readers served |
|---|---|---|---|---|---|
| 3,000 | Raw, scored whole | 208, 1,500, 1,040 | 4,869, 1,039, 1,036 | Unfinished, 17.5 s, unfinished | 22%, 53%, 57% |
| 3,000 | Compact, summarized | 2,808, 2,936, 2,924; all 750 in the end | 432, 371, 386 | 3.2, 0.91, 1.2 s | 80%, 95%, 91% |
| 6,000 | Compact, summarized | 2,744, 3,748, 3,292 | 570, 426, 486 | 3 to 6% refused | 54%, 64%, 61% |

Other tenants of the host delayed the first run of each arm. The steps, in CPU ms for a batch on one core of that machine:

| Step | Raw, scored whole | Compact, summarized |
|---|---|---|
| Sample, and encode | 80 | 98 |
| Decode at the storage node | 0 | 18 |
| Inspect | 52 | 52 |
| Summarize | 0 | 3.6 |
| Each validator, without its transfer | 3.5, for 15.7 MB | 0.6, for 0.19 MB |

So the gain is in the bytes: hashing, encrypting, erasure-coding, writing and copying 15.7 MB a dozen times cost more than all
arithmetic. Compact records without summaries would have added 18 ms of decoding at each of six validators.

After those runs, compact tables stopped drawing the texture frequencies that a record drops. On a busy machine, that cut the time
of an upload by 7% relative to a raw sample, and by 21% by the profile. Accuracy moved by −0.1 on Fashion-MNIST, +0.2 on MNIST
and −0.6 on PneumoniaMNIST, where fits differ by 3 points.

What remains is float32 arithmetic: about 90,000 multiply-adds to sample an image, 40,000 to encode and decode it, and 40,000 to
inspect it. At 16 a cycle and 2.6 GHz that is 80 ms a batch, against 175 measured on one core, and about 380 for the whole exchange
and its readers with every processor busy. Integer kernels that use the DCT's symmetry could halve the transforms.

## What did not pay

| Change | Outcome |
|---|---|
| Warp coordinates as a separable product ("Compute warp coordinates as a separable product", ebe00ef) | A quarter of the multiplications, but two small calls for each image: from 13% of an upload's profile to 11% |
| Quickselect for the inspection's quantiles | Sorting is 7% of an inspection, and a publisher could order its rows to make quickselect quadratic. Not kept. |
| One texture for several images, mirrored or from a long strip | It would save most of the inverse DCT, but rows would no longer be independent. Not built. |
| Features straight from the records | It would save the decoding and a fifth of the inspection, but clamping creates frequencies that the screen would then not see. Not built. |

## Figures that the manual gave for 0.4.0

Each cell is raw / compact. Accuracy is that of two convolutions, as a mean of five fits. Rejections use the same generators for both, and are those of `evaluate-scan-screen --sites 20 --seed 6000`, with and without `--raw`. Of compact batches, the screen rejected 1 of 900 honest ones, and 996 of 1,000 with a standard trigger.

| Data | Accuracy, % | Patch in 1%, 2% or 10%, of 60 | Faint patch, of 20 | Clean-label patches, of 40 |
|---|---|---|---|---|
| Fashion-MNIST | 83.3 / **82.9** | 60 / 60 | 8 / 8 | 38 / 37 |
| MNIST | 95.9 / 96.0 | 60 / 60 | 20 / 20 | 40 / 40 |
| Medical MNIST | 98.7 / 98.6 | 54 / 55 | 18 / 18 | 20 / 19 |
| PneumoniaMNIST | 81.6 / 81.5 | 60 / 60 | 18 / 19 | 0 / 9 |
| Simulator | | 60 / 60 | 20 / 20 | 35 / 35 |
