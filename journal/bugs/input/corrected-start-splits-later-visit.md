# A corrected start splits any visit but the first

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** Contained Encounters had only the patient ID, and the second stay's start was corrected from 23:50 to 00:10. 12,000 stays
became 18,000 rows, with the warning `split_encounter`. The same correction of the first stay keeps it whole. The reference separates only
starts that are two or more days apart. This is no regression: 0.5.0 merges both stays.

**Cause.** `assignVisitRow` applied `hasDistantStart` only to the patient's first row, and keyed the others by their exact day.

**Fix.** `findStartDayKey` also looks up the patient's rows of the two adjacent days, and takes the one that was created first. A row keeps
its first start day, so a series of daily visits does not chain into one row.

**Cost.** Two later visits on adjacent days whose Encounters have one local id and only the patient ID now merge, as the first two do, with
the warning `merged_encounters`. 0.5.0 merges them too.

**Tests.** `TestCorrectedStartOfALaterVisitIsOneRow` and `TestAdjacentStartJoinsTheFirstMatchingRow`.
