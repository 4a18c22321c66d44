# Altering a table

## Problem

A new column or category needed a new table, which cost every site epsilon 2 and started empty.

## Design

A table has a list of immutable schemas, its revisions. Each adds to the one before it. Every charge, manifest, policy,
batch entry and model entry names its revision, and omits the first, so that what earlier releases stored keeps its bytes.

**Screening: each revision has its own roster, calibrations, thresholds and exemptions.** Only a reference of revision N
can judge a column of revision N, so only those sites score its batches, under the unchanged panel rules. A site keeps
its older references in use, so no earlier roster shrinks. A revision opens once 5c sites have calibrated it (or as many
as calibrated the first revision, if that is fewer), and from nine sites on at least c + 6, so that silent colluders
cannot stall its panels. Until then its sites publish from their older generators, and no
batch has the new column. Colluders who move first thus wait for 4c honest sites, and are never a larger part of a roster
or of the calibrations than they may be of a view.

**The view takes the highest revision that 5c publishers hold.** 2c + 1 would let colluders who move first be half of the
votes on a column. Older rows are converted to that revision, and their publishers abstain on what they lack. Newer rows
are converted down. A site votes with the generators of its highest revision, so a missing column is never drift.

**Approval is local.** A site caches each revision once, checks that it only adds, and never replaces it. So the number
in `--accept-revision` names fixed content, whatever the exchange says later.

**A version's schema follows from its log:** the consensus view has its model's revision, and the published view the
highest revision among its batches. Neither depends on how current a reader's directory is.

## Abstention alone counts an effect twice

An older publisher's coefficient of pulse includes the effect of a new column for which pulse stood in. Mixed with the
holders' coefficients, that effect is in the view twice. So each holder also votes on its rows reduced to each older
revision that is still in use, and the consensus of the differences is added to the older publishers' coefficients, in
the chain and in the label models. The bound includes the interval of that addend. A holder's votes cost one more fit for
each such revision, and are cached.

Simulated rows (`internal/kind/tabular/revisions_test.go`), 15 publishers of 10,000 rows, c = 1, one seed. The new column
decides the label, and has a slope of 0.8 on pulse. A third of the rows have a new value.

| Fit | Missing in the new column | New value | Slope on pulse | Slope of the log odds | Bound for 1 value | Largest shift by a colluder |
|---|---|---|---|---|---|---|
| All 15 hold it | 0 | 33% | 0.79 | 1.36 | 0.07 | 0.02 |
| 5 hold it; the others' cells are missing | 67% | 11% | 0.03 | 0.07 | 7.17 | not run |
| The others abstain | 0 | 33% | 0.63 | 2.00 | 0.29 | 0.12 |
| The others abstain, and are adjusted (**chosen**) | 0 | 33% | 0.79 | 1.35 | 0.15 | 0.02 |
| The 5 holders alone | 0 | 34% | 0.79 | 1.35 | 0.18 | 0.08 |

## On real processes

One run on a shared, overloaded machine: 14 sites at c = 2, one of them release 0.6.0, each publishing 20,000 simulated lab
rows about every 4 s. Revision 2 added a column and a value, and revision 3 a column, an outcome and a constraint. The
leader was killed while revision 2 was opening, and again just before the second alteration.

| Revision | Sites at the end | Accepted | Rejected or failed |
|---|---|---|---|
| 1 | 2 | 374 (73 from release 0.6.0) | 0 |
| 2 | 2 | 398 | 0 |
| 3 | 10 | 245 | 0 |

A version pinned at each revision gave the same digests afterwards in both views: all files through `pool pull`, and
samples through the gateway, Delta Sharing and Python. The reader of 0.6.0 got the first one byte for byte, and was told to
upgrade for the others. The last view had the new value in 2.5% of its rows (real 3.0%), and the new outcome in 5.4% and
32% of the label's two classes (real 5.0% and 35%). The fits that changed the view's revision repeat every vote, and took
20 s or more, during which readers got the earlier model.

A table of scans with 8 sites gained a class in the same way. `test/e2e/alter_test.go` is the small version of the first run.

## Options that were not built

| Option | Why not |
|---|---|
| Older validators score the old columns, and holders the new ones | Two panels for a batch. A trigger of one old and one new value needs the holders anyway. |
| Project a reference to an older revision | The noisy counts depend on the label's classes and on the split of the budget between outcomes. Keeping the older reference costs nothing. |
| Publish a new generator's rows without the new columns until the revision opens | One generator would have two schemas in the inspection windows, the votes and the retries. |
| Fit the view to the holders alone | It breaks the coverage of 90%, and doubles the colluders' share on every old column. |
| Give readers each file as stored | PyArrow takes a directory's schema from its first file, and silently drops the new columns. |

## Limits

- An alliance of fewer than six sites on one revision cannot screen it, and sites that skip a revision do not help to open
  it. A site that waits there has paid for a generator that it cannot use until it moves on.
- With seven or eight sites, a revision opens with six, and one silent site among those delays its releases until a seventh
  has moved. Seven would let two late sites block the revision for good.
- While few sites hold a column, colluders are up to a fifth of its votes instead of a tenth, and the card's bound is wider.
- A site that returns to an earlier revision keeps voting with its later generators, until those are recalled. Otherwise
  colluders could switch the view's schema back and forth.
- In a table of scans, a new class follows the existing rule for rare classes, and nobody abstains.
