# A bulk export without typed record numbers bypassed the FHIR identity check

**Found by** a developer (a model), from the code.

**Symptom.** 3,000 people had eight Patient resources each, with new `id`s and one identifier without a type. `site check` passed,
although each person counted as eight patients. The same resources in Bundles failed.

**Cause.** A Patient that no subject in its Bundle names was compared only if it had an `MR`.

**Fix.** It is compared if it has any identifier, unless its `id` is a template's `patient` or `subject`. No row changes.

**Cost.** Bulk exports have [the costs that Bundles have](fhir-one-urn-splits-patient.md). One without birth dates and genders fails
if its patients share an insurer's number, because it cannot be told from one that splits people.
[Subscriber numbers](fhir-subscriber-number-fails-families.md) are exempt.

**Test.** `TestBulkExportIsCheckedWithoutATypedRecordNumber`.
