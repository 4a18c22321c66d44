# An assigner hides that one person is several FHIR patients

**Found by** an independent tester (a model).

**Symptom.** 3,000 people had eight Bundles each, with a new Patient `id` in each and one `MR` without a system. Its assigner was
`Organization/ID`, also with a new `id` in each Bundle. They counted as 24,000 patients, `site check` passed, and `site train`
fitted eight rows of each person under a limit of four. An assigner in only some Bundles also passes. 0.5.0 did the same, but the
code just before [this fix](fhir-unique-ids-refused.md) refused both.

**Cause.** The assigner was part of the alias's map key in `checkSubjects`, so `Identifier.IsEqual` did not apply. `getAssigner`
preferred a reference to the display, and took only a URN for unstable.

**Fix.** The display is preferred. Aliases are grouped without the assigner, and each group is compared within each assigner and then
as a whole, where assigners separate only patients whose birth date or gender differs. A match across two assigners may be chance, so
it is `shared_identifier`. A group counts once in the noisy input check, however many assigners it has.

**Failed attempt.** Counting every match across assigners toward the 5% of `site check` failed a correct export of ten facilities with
years of birth. Groups without an issue now count only in the noisy score, which must change gradually.

**Cost.** Facilities with one range of numbers and no systems get `shared_identifier` for chance matches, and without birth dates
they fail `site check`. Preferring the display caused [a regression](fhir-shared-display-hides-split.md).

**Not fixed.** As without assigners, a number with three birth dates is taken for different people. So a split is missed if three
facilities use the number and each Bundle names its facility differently.
`TestSplitPatientsOfThreeIndistinguishableFacilitiesAreReported` shows it.

**Tests.** `TestNewOrganizationIDsDoNotHideASplitPatient`, `TestSplitPatientIsRefusedWhateverTheAssigner`,
`TestFacilitiesMayUseOneRangeOfRecordNumbers`, `TestCoincidencesAmongManyFacilitiesDoNotFailTheCheck`,
`TestPersonWithManyAssignersChangesTheScoreByAtMostOne`, `TestAddedPatientChangesEachIdentityScoreByAtMostOne`.
