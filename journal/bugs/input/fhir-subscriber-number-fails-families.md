# Families' subscriber numbers failed a correct bulk export

**Found by** a review (a model) of [an earlier fix](fhir-bulk-export-skips-identity-check.md).

**Symptom.** A bulk export had unique `id`s and no birth dates, and each family had one subscriber number. `site check` failed with
`shared_identifier`. 0.5.0 passed.

**Cause.** That fix compared every identifier, and a missing birth date is compatible with any other.

**Fix.** An identifier of type `SN` is not compared if the Patient has no birth date and no subject in its Bundle names it.

**Cost.** As before that fix, a split person of a bulk export is missed if they have only an `SN` and no birth date.

**Not fixed.** A family's number without the type still fails, and so do Bundles. The same resources could be one person with several
`id`s. Passing them would silently exceed that person's epsilon, which is worse than a refusal that names the identifier.
`TestFamiliesWithoutBirthDatesMayShareAnUntypedIdentifier` shows it.

**Tests.** `TestFamiliesOfABulkExportMayShareASubscriberNumber`, `TestSubscriberNumberDoesNotHideSplitPatientsOfABulkExport`.
