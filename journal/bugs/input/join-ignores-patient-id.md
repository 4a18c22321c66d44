# A join gave one patient's label to others

**Found by** the independent check of 0.5.0 (a model), in the privacy area.

**Symptom.** One label row with the placeholder visit `0` labelled 834 other patients, although it named its own. The
published sepsis rate went from 9.5% to 17.5%.

**Cause.** Joined rows were indexed by key alone. Their patient ID was read only for the loss counts.

**Fix.** The index is (patient ID, key), so a row neither matches nor displaces those of another patient. A row whose ID
is present but unreadable is dropped. In the join that supplies the patient ID, a key of several patients matches
nothing; before, all its records went to the first of them. A `file_key` that has the patient ID's name, such as `id`,
is only a key.

**Not fixed.** A row of a file without the patient ID column still applies to every record with its key. It looks exactly like a row
of a lookup table, such as one of wards. Refusing a key that several patients match would break those tables, and would
let an added patient remove another's match. `TestJoinedRowWithoutAPatientIDChangesOnePatient` shows it.

**Cost.** A joined file whose unrelated column has the patient ID's name now matches nothing, and `site check` fails.

**Tests.** `TestJoinedRowMatchesOnlyItsOwnPatient`, `TestKeyOfSeveralPatientsSuppliesNoPatientID`.
