# A cohort of courses merged patients

**Found by** the independent check of 0.7.0 (a model), by two testers.

**How it showed.** 187 patients of a narrow cohort had 100 IDs. A wide cohort gave the view's IDs to other patients, and a draw of under
256 rows had other IDs than a larger one.

**Cause.** IDs count up from a hash of a file's first 256 rows, and were computed after the selection.

**Fix.** They are computed on the whole batch, and `Collector` carries them. A short draw renders 256 rows for that purpose.

**Rejected.** IDs from the model, the seed and the position would change those of every pinned view.

**Cost.** Pinned cohorts, and the last file of a draw if it has under 256 rows, get other IDs than in 0.7.0.

**Tests.** `test_course_of_a_cohort_has_its_id_in_the_view` and `test_small_draw_has_the_ids_of_a_larger_one`.
