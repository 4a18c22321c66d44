# DICOM High Bit was ignored

**Found by** an independent tester (a model).

**Symptom.** With 12 stored bits and High Bit 15, the top four bits of each sample were lost, also in 0.5.0.

**Cause.** The stored bits were always taken from the low end.

**Fix.** Samples are shifted as High Bit says. If all fit in the low bits and some use the bits below the declared ones,
the attribute is wrong, and the image is read as before.

**Tests.** `TestHighBitLocatesTheStoredBits`.
