# A formula's empty result counted as uncalculated

**Found by** an independent tester (a model).

**Symptom.** `IF(B2="","",B2*10)` with a stored empty result failed `site check`, and the fit was refused. 0.5.0 read it
as missing.

**Cause.** In a workbook that asks to be recalculated, every empty result was a placeholder, and only a 0 was
calculated.

**Fix.** Stored empty text is a result unless the calculation contradicts it. An empty result without a type, as
XlsxWriter stores it, is used if the calculation confirms it.

**Failed attempt.** The calculation alone gave 0, because excelize compares a blank cell with `""` as 0. That also
confirmed the placeholder 0 of such a formula as a measurement. `B2=""` is now calculated as `B2&""=""`.

**Tests.** `TestStoredEmptyResultIsMissing`.
