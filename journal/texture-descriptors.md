# Textures as descriptors in a table

**Problem.** The scan generator, screen and view assume that a class has a typical layout. On tissue images, the view of 0.6.0 gave 47%
accuracy where one site's own scans gave 70%, and color was refused.

**Decision.** A site converts each image to 22 numbers, or 28 in color: the median, gaps between quantiles of the pixels and of three
band-pass layers, two anisotropies, the low-pass spread and a regression of chroma on luminance. The tabular pipeline publishes those. Readers
train on them, and call the same Go function on their own images. A prototype that rendered descriptors back into images lost 10 to 19 points.

## How a schema says so

| Option | Outcome |
|---|---|
| A third kind | Not built. Every method would forward to the tabular kind. |
| A field in the registered schema | Not built. It needs a cluster version, and releases up to 0.6.0 refuse an unknown field. |
| **`type: texture`, which parsing expands to float columns** | Chosen. Only the input reader differs. It recognizes the run of columns by their exact names and ranges, so those are a stored format. Other columns can stand beside a texture. |
| Constraints that forbid missing descriptors | Not built, since readers of 0.6.0 refuse constraints. Privacy noise left a cell missing in 8% of the color view's rows. |

The site reads whole images and describes them afterwards, so the checks for unreadable and shared images apply unchanged. That holds 2,352
bytes for each color image in memory. Arrays and files of any size are reduced to 28×28 by one function, because descriptors depend on the scale.

## Accuracy

The descriptors and their ranges were chosen earlier, on crops of photographs and on tissue. We changed nothing, and had no second tissue set, so we report on EuroSAT
(Helber et al. 2019): ten classes of satellite images, each cut into four tiles. [The manual](../docs/results/generators.md#textures) has the figures.

The targets of 73% in gray and 80% in color came from tissue, on which all real rows gave 82% and 88%. Here they give 73% and 83%, so the gray target is
out of any pool's reach. The view's distance from real rows is comparable in gray (8 points against 7), and **nearly twice as large in color** (11 against 6).
One further seed, before later changes to the table generator, shows where color loses:

| Training rows | Accuracy |
|---|---|
| All real rows, MLP | 83.0 |
| Real rows of three sites, linear model | 76.3 |
| View at epsilon 10; published rows | 75.5; 75.8 |
| View at epsilon 1; published rows | 71.7; 70.3 |
| The same with 0.6.0's generator and view | 70.6; 69.1 |

So 7 points go to a label model that is nearly linear in 28 columns, 4 to privacy noise, and none to the vote.

## Swapped classes

The scan screen cannot see two swapped classes with equal mean images, since its reference holds only class means and one covariance. We did not add
texture statistics to it: that would take budget from every anatomical reference, for images that the scan generator cannot learn. As descriptors, the same
swap fails the tabular checks (`TestSwappedTexturesAreRejectedAsDescriptors`). Other poison in descriptors is unmeasured.
