# The scan view lost a rare class that every site held

**Found by** the independent check of 0.7.0 (a model).

**How it showed.** `pool classifier` recalled 2% to 28% of the digit 8, which had 5% of seven honest sites' scans.

**Cause.** Clipped noise made the other classes resemble the brightest one. `fitOffsets` tried to cancel that, did not converge, and left
an offset of -48, which removed the class from clean images.

**Fix.** A fit that misses its shares subtracts the noise's mean effect from the vote, and distills again. Offsets are limited.
[The design](../../scan-view-noise-bias.md) has the figures and the failed options.

**Cost.** Such a fit takes up to 2.3 times as long. Other fits have the same network as before.

**Wrong guess.** Simple strokes and rings did not show the bug. The rings had to vary enough in size and position to overlap the strokes.

**Tests.** `TestRareClassThatResemblesNoiseKeepsItsRecallAndShare`, `TestUnreachableShareLimitsTheOffsetsAndIsMeasured`.
