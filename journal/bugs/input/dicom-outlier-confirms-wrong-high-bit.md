# One pixel made a wrong DICOM High Bit darken the image

**Found by** an independent tester (a model).

**Symptom.** With 12 bits at the low end, a High Bit of 15 and one pixel above 4,095, every sample was divided by 16.
0.5.0 read the image correctly.

**Cause.** One sample beyond Bits Stored confirmed High Bit.

**Fix.** High Bit is ignored if over 20 samples use the bits below it for each sample beyond Bits Stored.

**Tests.** `TestOutlierDoesNotConfirmAWrongHighBit`.
