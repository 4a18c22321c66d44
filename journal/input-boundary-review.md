# Review of the input boundary

A model that wrote none of [declared input](declared-input.md) derived its sensitivities again, and compared about 130 new
exports with 0.6.0 on the real programs. The rule: one patient may change only their own rows and each score by 1, and
only public facts or a first fit's unattributed records may refuse exactly.

## Sensitivities

An added patient who shares nothing adds 0 or 1 to each count of `records.Losses`. They are in at most one of a column's
read, misread and erased counts, and in at most one of a class's kept and dropped counts. S is the gate's scale.

| Score | Change | Why |
|---|---|---|
| 7 S − informative + ⌊5% of the others⌋ | −1 to 1 | The patient is in one of the two |
| Omitted − min(15 S, smallest class + 7 S) | −1 to 1 | Both parts only rise |
| 2 unusable − all; a class's dropped − kept; misread − read − erased; unmatched − matched | ±1 | A difference of disjoint counts |
| First rows misread − ⌊5% of all⌋ | −1 to 1 | Both parts only rise |
| Mixed units: total − commonest | 0 or 1 | The total rises by 1, and the maximum by at most 1 |
| A constant − a count (`min_patients`, the total's fall, a default label, an anonymous join) | −1 or 0 | The constant is declared or already released |
| min(m, ⌊m · total / max(previous total, m)⌋) − class | −1 to 1 | The factor is at most 1 |
| min(unsettled − second class − 7 S, 3 S − second class) (new) | −1 to 1 | An order statistic of counts that rise by at most 1 |
| ⌊share · total / 4⌋ − patients with a value (new) | −1 to 1 | The share is that of a released generator |

The draw uses the maximum, and which terms exist depends only on the schema, mapping, headers and earlier releases. No
term reads the count of unattributed records. The moment bound of [the gate](input-gate.md) was read, not computed again.

**Charges.** The released counts are the total and up to three classes of each outcome, so their L2 sensitivity is
⌈√(1 + Σ min(3, classes))⌉: 2 for one outcome, with σ = 117 at epsilon 1. They come from the gated accountant before it gives
99% to the model. They cover held-out patients too, which is right because the two artifacts' costs add. The warning about
small scan classes is exact only in `site check` and on a terminal. Its logged form depends on the schema and epsilon alone.

## What broke the rule

| Input | Result | Now |
|---|---|---|
| Two equal files, and one more patient in either | 10,000 rows against 20,001: one patient doubled all others. Cumulative snapshots are such files. | Rows with a patient ID stay, and the copy is reported. |
| The first patient's record is `7,,,kg,,` | Refused exactly as a row of units, also in a refresh | No line below a header causes an error. |

The property test missed both, because it has one input file and no cell that is a unit.

Dropping a patient's rows if an earlier file has the same ones would be isolated too. It lost, because two real visits can
be equal on the grid. Without IDs a copy is still read once: either neighbor then contradicts `--one-row-per-patient`.

## What was still silent

Both commands exited with 0 for each of these. The cohort has 10,000 patients, of whom about 1,500 are cases.

| Input | Loss | Now |
|---|---|---|
| The cases' labels are blank, in a wide file or as events without a `default` | Every case | The term for the second class |
| One of the label's two codes is renamed; the cases' join keys have a prefix | Every case | The same |
| An admission's record says 0, and a later one 1 | Every case | The same |
| Unquoted commas in the first refresh after an upgrade | Every case | The newest generator's class shares are the baseline. |
| A refresh loses a class of a second outcome (by reading) | That class | All outcomes are counted. |
| A refresh with a renamed test code (by reading) | That column | The generator's share of values is the baseline. |
| A row of units in a joined file | Values 10 times too small | Refused as in the input |
| Files concatenated with another column order | Two columns swapped | The second header is an unattributed record. |

The first fix had counted only *faults*, and a blank is none. But a term on the second class alone refuses a correct export
of 1,000 patients with 100 cases, so it also needs 7 S more patients without a settled label. With no case left, it refuses
95% of the time: one more S would raise that to 98%, and the smallest accepted class from 213 to 284.

A generator's shares are of rows, and noisy. So a class must fall to half of its share, and a column to a quarter.

On simulated labs and scans of 4,000 to 20,000 patients, a clean first fit scores −12 log odds or less. A clean refresh scores
−6 to −10 if a class has 600 to 1,400 patients, because 0 and 670 patients are only 9.4 log odds apart. Such a refusal costs
nothing. Classes and columns too small ever to exceed their limits no longer add to it.

## Can a site refresh again?

- **A class has really shrunk.** Only `--accept-issues` helped, which skips every other term. An outcome's `min_patients`
  now replaces that class's limit. After one fit, the new counts are the baseline.
- **The directory was restored.** Yes: from a copy made by 0.6.0, it recovered a charge from the exchange and refitted. Older
  counts only make the limit older. A directory without counts or a generator has no baseline, and `site check` says so.

## What remains

- A fall limit passes the loss of a whole class of under about 600/epsilon patients, and a fall of 24% in each refresh.
- A first fit cannot miss what is absent: a truncated file, a renamed feature code, or patients who have only unlisted codes.
  It also accepts a join that matches half of the patients, and the loss of one class among three or more to blank labels.
  Correct exports look the same, and `min_patients` declares the difference.
- Without IDs, files that overlap or differ in order count patients twice. Distinct patients can have equal rows.
- A refusal that no fit follows is in no ledger. Each draw is 1/S-private, and the next fit pays for all of them.
- `1,200` in a range up to 250 needs `decimal`. It may be an outlier, which 0.6.0 read as 1.2.

## A second review

The first fix for a row of units exempted IDs with a digit, so the patient `smith` still decided whether a refresh ran. The kind of
fault was that the encoder of records could return an error. It no longer can. A line of units is judged by itself, anywhere in
a file, and is an unattributed record. The errors that remain after a header are damage to a file and the limit on rows.

These were refused, although 0.6.0 read them correctly:

| Export | Rule now | Option that lost |
|---|---|---|
| `Unit`, `dose_unit`, `units_transfused` | Each record's own cell decides whether the field could change its value, which is then a fault. | Ignoring unrelated names would also ignore `hb_unit` for `haemoglobin`. |
| A join to a dictionary | A key that is a code needs no `lookup`. | Any key that is unique in the joined file: the placeholder visit `0` is too. |
| `README` beside Parquet files | Documents are skipped. | Skipping all that is not Parquet hides a truncated part. |
| A row of totals | One record without an ID or label in each file loses no row. | Any number of them hides a missing `fill_down`. |
| `75,300` kg | A reading 100 times beyond the range is impossible. | Any reading out of range, as in 0.6.0, turns a ferritin of `12,000` into 12. |
| The ID `1.001` | It is the patient 1001, who is omitted if both spellings occur. | Two patients would halve the protection if they are one. |
