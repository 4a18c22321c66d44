# An assigner hides that one person is several FHIR patients

**Found by** an independent tester (a model). Not fixed.

**Symptom.** 3,000 people had eight Bundles each, with a new Patient `id` in each and one `MR` without a system. Its assigner was
`Organization/ID`, also with a new `id` in each Bundle. They counted as 24,000 patients, `site check` passed, and `site train`
fitted eight rows of each person under a limit of four. An assigner in only some Bundles also passes. 0.5.0 did the same, but the
code just before [this fix](fhir-unique-ids-refused.md) refused both.

**Cause.** The assigner is part of the alias's map key in `checkSubjects`, so `Identifier.IsEqual` does not apply. `getAssigner`
prefers a reference to the display, and takes only a URN for unstable.

**Possible fix.** Group aliases without the assigner, and let two assigners separate only patients whose birth date or gender differs.

**Test.** `TestNewOrganizationIDsDoNotHideASplitPatient`.
