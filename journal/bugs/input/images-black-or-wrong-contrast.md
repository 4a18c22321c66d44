# Images came out black, or with the wrong contrast

**Found by** the independent check of 0.5.0 (a model), in the input cases.

**Symptom.** Five kinds of DICOM and PNG file were trained on as black or flat scans, without a report. DICOM data
without a preamble was called no DICOM.

**Cause and fix.** The reader ignored functional groups and the padding range, trusted a slope of 0 and the declared
width of a lookup table, and scaled 16-bit samples only in gray PNG files. All five are now rendered from the file's own
content. A window that leaves one gray level is reported. A file without a preamble is still refused, with that cause.

**Cost.** None.

**Tests.** `TestFunctionalGroupsGiveRescaleAndWindow`, `TestPaddingRangeIsOutsideOwnRange`,
`TestVOITableIsScaledToItsEntries`, `TestDICOMWithoutContrastOrHeaderNamesTheCause`,
`TestDetectorSamplesInColorPNGAreScaled`.
