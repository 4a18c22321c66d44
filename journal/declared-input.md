# Declared input and one verdict

## Problem

The reader used a guess when in doubt, and most doubts failed only `site check`. Of 41 known issues on input, 24 were
silent misreads and 14 were leaks. Four ordinary exports lost every positive label while both commands exited with 0: a
renamed code, an event without a value, contradictory joined rows, and unquoted commas. Each new heuristic had brought a
regression, because it made one patient's meaning depend on the records or files of others.

## Options

Only the last was built.

| Option | Outcome |
|---|---|
| Refuse every doubt exactly | A file of 20,000 patients passes, and fails with one more whose ID is `1.001`. The exchange writes the schema, so it chooses that question. |
| Drop each patient who has a fault | In the hourly sepsis data, 0.2% of cells are out of range. That removes 12.8% of septic patients and 6.3% of the others. |
| Count records without a patient in the noisy gate | One patient's 900 malformed lines move the log odds by 13 at epsilon 1. |
| **Refuse exactly on public facts; omit and count the rest** | Chosen |

Public facts are names, headers and types. A doubt about them is an error with the mapping line that settles it. A doubt
about a record omits its cell or row, and counts its patient in a term of [the gate](input-gate.md). `site check` prints
the same terms, and has no list of its own. Two seeded property tests hold this: an added patient changes no other row
and each score by at most 1, and a setting that settles a fault changes no cell that was read.

## Records without a patient

They cannot enter the gate, and ignoring them lost a whole class in one of the four exports. So the two fits differ.

- A table's first fit refuses them exactly. Nobody outside expects it at a given time.
- A refresh may be on a timer, so it drops them. Its gate refuses a fall to 75% of the previous fit's patients, or of a class.

The previous counts must be noisy: with exact ones, a patient moves both sides of the comparison, in every later attempt.
They take 1% of the first artifact's rho, at sensitivity 2 (the total and a patient's first three classes). A class must
fall in both number and share, or `min_patients` could not admit a smaller export. A site that upgrades has no counts
for its first refresh, and gets a warning. [The review](input-boundary-review.md) added a baseline for it, and further terms.

## Where the strict rule lost

| Rule as first designed | What it broke | Rule now |
|---|---|---|
| Every formula needs `formulas: stored` | Every ordinary workbook with a calculated column | Only an absent result or a possible placeholder is a fault. |
| Any reference but `Patient/id` needs `patient_key` | Bundles whose URN is the entry's `id`, as Synthea writes them | Those need no setting. |
| A unit field needs a declared unit | OMOP, MIMIC and FHIR with a column that has no unit, because their one unit field serves all tests | Any one unit is accepted, and the minority is counted. |
| Any field named like a unit is refused | The wards `Unit1` and `Unit2` of the sepsis data, and OMOP's `unit_concept_id` | Names of wards and IDs are exempt. |
| Every repeated image is omitted | Medical MNIST repeats 788 of 58,954 images, and PneumoniaMNIST 56 of 5,856 | An embedded pair is reported and kept. 94 and 6 are omitted. |

Of 22 combinations of public exports and schemas, 19 give the same columns and row counts as in 0.6.0, without a new
setting. Two lose those images. One was refused, for a header `Weight (Kg)` of a column without a unit; that is now only reported.

## Size

`records` and `training` went from 12,194 to about 9,800 lines without tests, and from 123 to 26 test files. Their
statement coverage went from 95.6% to 96.0%.

The reviews' fixes and textures raised that to 10,238. `dupl` at 30 tokens then found only one repeated table entry. One
directory listing was written twice, and now is in `filepaths`. The `.npy` header went to `format/npz`, beside its writer,
and a texture's shape to `numeric/texture`. That leaves 10,168; nearly all of the difference moved, and was not deleted.

## Long exports

`python -m bench.evaluation.long_export_speed` writes one line for each result, and a joined file of visits: 175 MB for
200,000 patients, and 1,870 MB for 2 million. DuckDB 2.0 loads, pivots and joins them without validation. The figures are
CPU seconds with two threads, on an overloaded machine of 32 cores.

| Reader | 200,000 | 2 million | Ratio |
|---|---|---|---|
| 0.6.0 | 22.7, 23.1 | not repeated; 325 on a similar file | |
| A record reuses the keys and joined rows of the previous one | 7.6, 8.0 | 125, 125 | 16 |
| And maps are keyed by a hash | 5.9 to 6.4 | 63, 69 | 10.8 |
| DuckDB | 7.6 to 8.7 | 84, 91 | 10.6 |

The first guess was that load explained the ratio of 16. It was the garbage collector: 21% of the small read and 41% of
the large one. It followed the string keys of three maps in hash order, with a cache miss for each. Keys of 128 bits hold no
pointer, and the strings that remain are in slices, in the order of their allocation. Peak memory fell from 2.9 to 1.9 GiB.
