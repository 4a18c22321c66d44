# One URN counted as many patients, and training accepted it

**Found by** an independent tester (a model).

**Symptom.** 20 people with one URN each were 4,000 patients if their entries listed an account number first, or had a
new `id` in each Bundle. `site check` passed. With the MRN first, it reported a false `conflicting_identity`. 0.5.0
counted 20.

**Cause.** The first of several identifiers replaced the URN, and nothing noticed that one URN gave several IDs.

**Layouts.** An ID depends only on its own Bundle, so each pair that looks alike in one Bundle has one reading.

| Entry | Constant for a person | Read as | The alternative, which is reported |
|---|---|---|---|
| Has an `id` | The `id` | The `id` | A new `id` in each Bundle; a template's `id` |
| Has an identifier of type `MR` | That | That | Several such numbers under one URN |
| Has one identifier | That | That | Only an untyped account number; an SSN in some Bundles |
| Has several, or none | The URN | The URN | A new URN in each Bundle; a template's URN |

**Fix.** Several untyped identifiers no longer replace the URN, and account and visit numbers never do. A URN or a record
number of several patient IDs is `conflicting_identity`, and another identifier `shared_identifier`, unless birth dates
show different people. Both count in the noisy input check. That counts shared aliases and unaffected patients, and not
surplus IDs, of which one person has any number.

**Rejected.** Naming each URN after its first entry. That reads a new `id` in each Bundle correctly, but with a
template's URN, one patient's entry would take the records of all others.

**Not fixed.** The alternatives in the table are refused, not read. With `--accept-issues`, or few such people, training
splits them. `TestAmbiguousBundleLayoutKeepsEveryPerson` shows it.

**Cost.** Memory for each URN and identifier. An export without birth dates fails `site check` if its patients share a
template's URN or, without genders too, an insurer's number. `site train` refuses such an export too, and one with
over 1,000/epsilon sets of twins who share an identifier and have no typed record number.

**Tests.** `TestBundleLayoutKeepsEveryPersonAndVisit`, `TestAmbiguousBundleLayoutFailsTheCheckAndIsRefused`,
`TestManySplitPeopleAmongMoreOthersAreRefused`, `TestAddedPatientChangesEachIdentityScoreByAtMostOne`.
