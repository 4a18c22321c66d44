# Finding a second stay

**Problem.** A numeric time restarts at each stay. Without `time_per`, two stays merged unless their field had a listed
name. Only a patient's own records may decide how they are read, so no statistic of the file can.

| Option | Result |
|---|---|
| Require `time_per` | Refuses every export of 0.7.0 that has one stay for each patient |
| Compare every unread field | Reads all notes, and a caregiver's or a table's name splits a stay as well as a stay's ID does |
| Any repeated time | Refuses times that were rounded before the export |
| Any change of a static value | Refuses birthdays, and weights of which the first counts |
| Any fall of the time | Refuses unsorted files, late entries, and files that are sorted by test |
| **Patterns that one stay does not have** | Chosen |

Only the last was built; the others fail on the examples given, most of which the tests now hold.

**Series.** A series is one test's final results, or the wide records that begin with one measurement. It has restarted
if it is sorted but for a few falls, and times recur with other values. Equal values are overlapping exports. Without
recurring times, it needs 13 rises for each fall, which a shuffled series of 15 has with a chance of 5e-8, and three
further results in the same file, because the parts of a Parquet directory may each be sorted. With `order_by`, the order
is known, and 2 rises suffice.

**Static values.** Two values whose periods overlap are two stays, unless they may be measurements. An age may grow by a
birthday and the elapsed time.

**What remains.** Stays that are interleaved by time and have equal static values look like one stay with several results
in a step, which `merged_step` reports. A short shuffled series with several results at one exact time may look like two
stays; `time_per` with the patient ID settles that.

**Cost.** 20 bytes for each result and 17 for each row. With the check of every cell, `site check` on three shared cores took
these times (three alternating runs):

| Input | 0.7.0 | Now |
|---|---|---|
| Wide course, 2.0 million records | 1.7 to 2.5 s, 190 MB | 3.0 to 3.8 s, 350 MB |
| Long course, 3.6 million records | 1.6 to 1.8 s, 230 MB | 2.6 s, 390 MB |
| The same with dates, which needs no search | 4.6 to 4.9 s, 250 MB | 2.7 to 3.3 s, 300 MB |
| Table, 1.2 million records | 4.9 to 5.2 s, 340 MB | 4.8 to 5.1 s, 360 MB |
