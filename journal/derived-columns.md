# Derived columns

## Problem

Rows are independent, so an hourly model needs each row's history in the row. Hospitals computed lags by hand, each in its own way, and a long
export kept only a visit's first value.

## Decisions

| Question | Options | Choice |
|---|---|---|
| What a lag is | The previous row; a time | A time, since sites have different rows. One rule covers all: an aggregate of (*t* − lag − window, *t* − lag]. |
| Numbers or dates | Guess from the cells; declare | Declared: `time_source` holds numbers, and `order_by` dates. `20240302`, and a workbook's dates and durations, are valid numbers too. |
| The arithmetic of times | Floats; integers | Integers, or 10:20 minus six hours may fall before 4:20. |
| What is aggregated | Raw values; snapped codes | Codes. A cell stays one byte, and a change has the grid's rounding. |
| Memory | Log every result; read the rows | The rows, unless records merge. Two million stays of 40 hours and ten sources would log 800 million results. |
| A time that restarts at each stay | Ignore; require a key; detect | `time_per` names the key. Without it, a repeated time is a fault, because a later stay's results would look like the past. |
| A restart that repeats no time, or one in a course | Always require `time_per`; require it if the file has an unread field; compare the stays of a field with a stay's name | The last. The others refuse most correct exports. Two stays that overlap prove a restart, so the patient is omitted and counts toward a refusal. A file that names no stay is also a valid file of one stay, so no rule can tell them apart. |
| An unreadable result | Lose every later aggregate; skip it | Skip it. It is counted once, at its own column. |
| Results of an omitted row | Use; skip | Skip: a shared join key may have given it another patient's value. |

## Results

Ten sites resample whole stays to 200,000 patients, with 40 rows a patient, epsilon 1 and *c* = 1. Each has only about 3,200 distinct patients, so
this keeps their sampling error. Pandas derives the test rows' columns independently.

| Columns | Split | View's AUC | All real rows | Heart rate's correlation with its lag: view; real |
|---|---|---|---|---|
| Last values, four lags and changes, two counts | 11 | 0.808 | 0.827 | 0.78; 0.77 |
| The same | 21 | 0.802 | 0.820 | 0.78; 0.77 |
| With eight window aggregates in place of those counts | 22, 23, 24 | 0.828, 0.826, 0.825 | 0.852, 0.846, 0.842 | 0.77 to 0.78; 0.78 |

The first set missed the target of 0.81. The aggregates were chosen by their gain on split 11's real rows, where 39 candidates added 0.009. Most of the
remaining difference between the table's rows is the split: the view is always 0.017 to 0.024 below the real rows.
All splits divide the same patients, so split 11's training patients include some of the others' test patients.

## Faults that a review found

- Local times mixed with offset times could read the future. `time_zone` now applies to both, and the mix is a fault without it.
- A workbook's `6:00` was read as a quarter of an hour. A workbook's fractions now need `time_source`.
