# Refusing to train on misread input

## Problem

`site train` refused only a file with no usable row. That had two faults.

- **It spent epsilon on wrong data.** With hemoglobin in g/L and a schema in g/dL, all 20,000 values were
  clamped. The command charged epsilon 2 and exited with status 0. It printed the counts only to a
  terminal, so a scheduled job showed nothing. A day-first date left the age missing in every row.
- **The boundary was at one patient.** A schema comes from the exchange. If its label fits at most one
  known person, the site's charge says exactly whether that person is a patient.

## Options

None but the last was built.

| Option | Outcome |
|---|---|
| Always train | Exactly private, but an unmapped label costs epsilon 2. |
| A noisy count of usable patients, charged to the fit | Refusing every empty file at delta 1e-10 and epsilon 0.02 needs a threshold of about 1,150 patients. That refuses small honest files, and detects no wrong unit. |
| A charged test whose refusals cost epsilon | A mistyped mapping would cost budget, and `site check` could not predict the result. |
| An exact share of the cells | [Rejected earlier](record-isolation.md): a hospital can sit on the boundary. One patient with enough rows also crosses it alone. |
| **A share of the patients, compared with noise** | Chosen |

## The first rule

A count is compared with a limit L = 100 + share × total. The log odds of a refusal are 30 (count/L − 1):
1e-13 for a clean file, 1% at 0.85 L, and 99% at 1.15 L. The draw uses the exact Bernoulli sampler.

| Count | Share | One patient changes the log odds by, at 200,000 patients |
|---|---|---|
| Patients whose first row is misread in the worst column | 5% | 0.0030 |
| Patients without a labeled row | 50% | 0.0003 |
| Discarded records, which often have no known patient | 50% | 0.0003 for each record |

The total is always the whole file. With a column's own nonblank cells as the total, a schema could name a
rare column and bring the boundary back to one patient.

The shares were chosen before any measurement. The public tables are far from them:

| Table | Patients | Worst column | Limit |
|---|---|---|---|
| Adult; BRFSS | 48,842; 319,795 | 0 | 2,542; 16,090 |
| Diabetes-130 | 101,766 | 39 | 5,188 |
| Sepsis, per patient and hourly | 40,336 | 566 | 2,117 |

Counting costs nothing measurable. `site check` on 374,798 rows took 2.28, 2.28 and 2.36 CPU-seconds
before, and 2.44, 2.31 and 2.30 after, in alternating runs.

## Paying for the outcome

The first rule's loss was in no ledger, and its 0.004 held only for large files. Derived again, one patient
with r discarded records moved the log odds by 30/(100 + 0.05 n) + 30 (1 + r)/(100 + 0.5 n):

| Patients n | r = 0 | r = 900 |
|---|---|---|
| 200,000 | 0.003 | 0.27 |
| 20,000 | 0.03 | 2.7 |
| 1,000 | 0.25 | 45 |

These are upper bounds. They did not fall with `--epsilon`, and a schema chooses the image column, and so r.
A site at its cap had thus exceeded it, against promise P3.

| Option | Outcome |
|---|---|
| A ledger entry for each attempt | A nightly job with a wrong mapping would use up the cap. |
| Subtract the log odds from the fit's epsilon | Pays for the pass, but not for the refusals before it. |
| The sparse vector technique | Its threshold noise must survive between attempts, and a restore. |
| **Bound the Rényi moment of a whole run of attempts** | No state. It costs 1.2% of the first fit's rho. |

There is now one draw, on the largest of three scores, each in patients. Its log odds are score/S. Let p and q
be the chances of a pass on neighboring files, and α the Rényi order at which the fit converts to (epsilon,
delta). Summed over the number of refusals, the moment of the run is

    M = p^α q^(1−α) / (1 − (1−p)^α (1−q)^(1−α)).

By induction, the largest M over p also bounds runs in which the file or schema changes between attempts. With
S = 2α, a numerical search finds it at p → 0, below 2/√e = 1.213. Moments multiply, and delta is proportional
to the moment, so the first fit runs at delta/1.25. `TestGatedFitPaysForEveryAttempt` recomputes the total.

| Epsilon | S | M | Rho kept | Misread patients tolerated beyond 5% |
|---|---|---|---|---|
| 0.1 | 592 | 1.211 | 98.5% | 8,880 |
| 1 | 71 | 1.202 | 98.8% | 1,065 |
| 10 | 11 | 1.138 | 99.1% | 165 |

The last column is 15 S, so that a clean file is refused at most 3 times in 10 million. That is the price: a
wrong unit in a file of 1,000 patients is no longer refused, and the test of an unknown class needed 6,000
patients instead of 2,000. Unreadable images now count by patient.

## Faults that the shares missed

Four inputs passed the three scores and spent epsilon: a pilot extract of 2 scans, a file whose features were all blank,
a test that under 5% of the patients have in a wrong unit, and a label file whose keys matched no visit, so that the
default made all 20,000 labels 0.

A maximum or minimum of scores that one patient moves by 1 is again such a score, so each fault became one more term of
the same draw, at no further cost. S is 71 patients at epsilon 1.

| Fault | Score | Chance of a refusal at epsilon 1, from the score |
|---|---|---|
| Few patients with a label and a value | 7 S − those + 5% of the others | 2 patients: 99.9%. 500: 49%. 1,000: 0.08%. |
| Patients dropped | dropped − usable | It replaces the steep term, which the fit did not pay for below 4,000/epsilon patients. |
| A rare column misread | misread − read − 7 S, by each patient's first cell that is not blank | 800 misread: 98.6%. A column without any value: 0.09%. |
| A column rounded to 0 | min(erased − read − 7 S, 7 S − read + 5% of erased) | 2,000 erased: 99.98% |
| A join that matches nothing | min(unmatched keys − matched patients − 4 S, 7 S − matched patients) | 2,000 keys: 99.9%. 500 keys: 95%. 500 that all match: 0.002%. |

7 S is about 500/epsilon patients. That is where the scan generator starts to keep both of two classes (170 scans each,
of the 80% that it trains on). At 15 S, the margin of the older scores, a cohort of 1,000 would fail more often than not.

| Option that lost | Why |
|---|---|
| Refuse exactly when a join matches no row | The neighbor with one match trains, so the charge reveals the only positive patient. `site check` does fail exactly, because its result stays at the site. |
| Require 7 S patients in the rarer class | It refuses 5,000 patients with 9% sepsis two times in three. No count of matches tells 0 from 200 at S = 71; the unmatched keys of the other file do. |
| Count a value rounded to 0 as misread | Most troponin results are near 0 on a linear grid, so the 5% limit would refuse honest files. |
| Refuse a column without any value | A hospital may lack an assay, and under noise "none" includes every rare test. It is reported instead. |
| Name the failing limit in `site train` | That is a second release. The refusal has one text, also for a file without a usable row. |

`site check` used to draw too, and could disagree with itself. It now prints each exceeded limit with its probability.

## What remains

- [Refusals at a higher epsilon](bugs/budget/unpaid-input-checks.md), [records without a readable ID](bugs/input/one-patient-decides-input-check.md)
  and [the exact refusals](bugs/input/one-patient-exact-refusal.md) were fixed later.
- The join score above counted keys, and a file without a usable row was refused exactly. Neither fitted the
  accounting; [the review](privacy-review-label-model.md) replaced both.
- A person who reads `site check` and then decides is outside any mechanism.
- A test that under about 500/epsilon patients have, or a label file with under 280/epsilon keys, can be wholly misread
  without a refusal. `site check` warns of the first and fails on the second.
- A unit that is 10 times off and stays inside the schema's range is not detected.

## The time of training

The exchange sees when a charge arrives. That gives a duration only if it knows the start, as for a
scheduled refresh.

| Option | Outcome |
|---|---|
| Pad the fit to a fixed time | The bound must cover 2 million scans, so every small fit would wait for minutes. |
| A random delay | Slows every fit, and still shows the size of the file. |
| Announce at the next full hour | A site that refits a faulty reference would keep voting with it for up to an hour. |
| **Announce a replacement at the next full minute** | The documented fits take 14 to 40 s, so a job that starts on the minute shows nothing of them. |

A table's first artifacts are announced at once, because other sites wait for them. So is a generator
that `site publish` asks for.
