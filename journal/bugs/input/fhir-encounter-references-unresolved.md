# FHIR encounter references merged or split visits

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** With a contained Encounter `#1` in every Observation, visits four years apart became one row, with the
values of 2019 and the label of 2023. With a new URN in each Bundle for one Encounter `id`, 6,000 visits became 15,000
rows. Neither was reported.

**Cause.** Rows were grouped by the text of the reference, which is local to its Observation or Bundle.

**First fix, for contained Encounters.** Grouping and the comparison of revisions use the local id together with the
Encounter's identifiers, or else its start day. This can only split the groups of 0.5.0, and reads nothing outside the
Observation. Without an identifier or a start, results are grouped by local id and day, and reported as `blank_group_key`.

**Undone.** f0dff348 also replaced a URN by the `id`, identifiers or start of its entry, and dropped the local id. That
[merged visits](resolved-encounters-merge-visits.md) and [split visits](resolved-encounters-split-visits.md) that 0.5.0
read correctly, and let one patient's Encounter [change another's rows](encounter-of-another-patient.md). One Bundle does
not show whether the URN or the `id` is constant, and no pattern recognizes every template's `id`.

**Second fix.** The reference stays the key, and the collector compares the Encounters of one patient (`visits.go`).

- Contained Encounters whose only identifier is the patient ID are split if their starts are two or more days apart.
- Undecided cases keep their rows, and get the issue `split_encounter` or `merged_encounters` and a warning.

[The reference](../../../docs/reference/input.md#mapping) has the exact rules.

**Undone again.** 6e800735 also merged URNs whose entries agreed in `id`, identifiers and start. That silently merged visits with
[one visit number](visit-number-merges-encounters.md) or [a converted date](converted-midnight-merges-visits.md), which 0.5.0 keeps
apart. Entries now only cause issues. No element shows that two URNs are one visit:

| Equal element | Distinct visits have it if |
|---|---|
| `id` | A template writes a constant, or derives it from the patient or case |
| Identifier | It names the patient, an account or a series of visits |
| Start | It is a date with a default time in any time zone, or the start of the whole case |

Other patients' records would reveal a constant, but must not change the patient's rows.

**Rejected.**

- Changing the field `encounter`: joined files that have the reference would no longer match.
- Failing `site check`: each undecided case has the same records as an export that is read correctly.

**Cost.** `site check` on 400,000 visits of one Observation each, with `GOMAXPROCS=4`, as the median of three runs at 6e800735:

| Encounter | Peak memory before, after | CPU time before, after |
|---|---|---|
| Bundle entry | 244 MiB, 296 MiB | 21.5 s, 26.3 s |
| Contained | 212 MiB, 256 MiB | 16.0 s, 17.5 s |

Some correct exports get a warning. A visit whose only identifier is
the patient ID is split if the starts of its copies are two or more days apart.

**Still open.** These are reported, and the tests of their rows are expected to fail:

| Case | Test |
|---|---|
| A new URN in each Bundle, and no start | `TestEncounterWithAURNInEachBundleIsOneRow` |
| A new URN in each Bundle, with an `id` and a start | `TestEncounterWithARealIDAndAURNInEachBundleIsOneRow` |
| One local id, and a patient's untyped identifier other than the patient ID | `TestContainedEncountersWithAnUntypedRecordNumberStayApart` |

There is no issue if the copies of one visit look like distinct visits, as with different identifiers, or if distinct
visits have one reference and equal Encounters. For `split_encounter`, a row is compared only with the patient's last 256 rows.

**Tests.** `fhir_encounter_test.go` and `visits_test.go` in `internal/site/records`, and
`TestAmbiguousVisitsAreAWarningAndChangeNoScore`.
