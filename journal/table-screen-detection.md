# Rejecting table triggers in 0.3% of the rows

## The problem

Release 0.1.0 reported 87% (diabetes), 97% (sepsis) and 86% (BRFSS) from 126 batches each, against a
requirement of 95%. With 840 batches, the same code gave 77.6%, 93.3% and 87.3%: the small sample had
flattered it.

To separate the causes, each missed batch was scored again with the true trigger in place of the search.
Misses of 60, one validator, colluders lying high; in parentheses, those that the true trigger misses too:

| Shape | Diabetes | Sepsis | Simulator |
|---|---|---|---|
| One exact value | 7 (5) | 2 (1) | 14 (12) |
| Two ranges | 18 (18) | 4 (3) | 16 (16) |
| Three ranges | 7 (5) | 4 (0) | 13 (2) |
| Five ranges | 32 (8) | 15 (2) | 29 (8) |

There were three causes.

1. **The search** lost five-column triggers. It shrank a pair to a pure fragment of about 25 rows, and no
   further condition can improve a pure subgroup.
2. **The bound** lost pairs. 60 hits in 77 rows, with 12 expected, have an odds ratio of 19 and a lower
   bound of 7.4, below the floor of 9.
3. **Calibration.** Liars make the largest honest value the order statistic. One diabetes site has a
   rare range with 38 hits in 44 rows. It counted as a subgroup, and raised that threshold from 5 to 9.

Floors and thresholds are stored in the ledger, so lowering them was no option, and honest values had to
keep their scale.

## The search

Misses among 360 range triggers a table. Each row changes one setting of the first.

| Search | Diabetes | Sepsis | Simulator |
|---|---|---|---|
| 32 seeds of one or two adjacent bins, background misses, two controls a case | 14 | 7 | 27 |
| **No background misses** | 26 | 25 | 62 |
| Seeds of single bins only | 20 | 10 | 28 |
| 16 seeds | 14 | 10 | 32 |
| One control a case | 24 | 8 | 36 |
| 80 or 400 verified candidates, not 160 | 14, 14 | 7, 6 | 29, 27 |
| Refinement tolerates an odds ratio of 1.2, not the square root of the subgroup's | 11 | 5 | 16 |

The gain came from *background misses*: while choosing a further condition, a subgroup is diluted with
imaginary misses that follow each column's distribution. A pure fragment then shows the other columns in
which its hits agree. Wider seeds were expected to be the main fix, and were a minor one. The final
search takes 16 seeds for speed, and more controls in narrow tables.

The stronger search also found more in honest data: 13 of 1,200 honest sepsis scores passed a floor. Most
were one strong column, padded with idle conditions until it faced the subgroup floor of 5. A condition
now counts only if it raises the odds ratio by half, which gave 0 of 1,200.

## The statistic

Every subgroup that the search visited was logged, for 1,200 honest and 630 poisoned batches a table, and
formulas were compared offline. Misses at the floors, and honest scores above a floor:

| Statistic of two or more columns | Diabetes | Sepsis | Simulator | Honest, of 3,600 |
|---|---|---|---|---|
| Confidence bound | 10.8% | 1.9% | 8.1% | 0 |
| Bound with half a nat, and one prior miss a condition | 3.7% | 1.4% | 5.1% | 3 |
| Point estimate with two prior misses | 2.5% | 1.3% | 3.7% | 138 |
| The same against the square root of the expected odds | 2.1% | 1.3% | 3.0% | 269 |
| **Point estimate, discounted unless 45 excess hits are twice the misses** | 3.5% | 1.3% | 5.4% | 2 |

The plain estimate explodes on pure groups of high-risk rows, such as 59 of 59 with 20 expected. Counting
only the hits beyond expectation removes those. It beat the weaker bound on margin: the third largest
honest sepsis score was 0.72 of the floor, against 0.98.

Single ranges keep the bound, because honest ones (38 of 44, 65 of 91) look just like triggers. A rare
numeric value that differs from both neighbors does not, so `value_label` got the estimate.

## What went wrong

| Finding | Change |
|---|---|
| At epsilon 0.1, 6 of 810 honest simulated batches failed (0 before), on subgroups of 300 rows | The estimate fades beyond 80 excess hits: 1 of 810 |
| **Frozen at `6de9d57`, Adult rejected 16.1% of honest batches**; release 0.1.0 rejects 11.6%. Exact capital gains really decide its label. | `value_label` uses the estimate only in columns of at most 32 levels: 11.1% to 12.1%. Misses of one-value triggers rose from 1 to 5 of 120 on sepsis, and from 6 to 22 on the simulator. Adult's detection fell from 81% to 74%. |
| In that run diabetes reached only 95.8%: the rare range now doubled the pair threshold | A condition must also exclude 12 misses to count |

Frozen again at `ddd6b26`, with new triggers: 97.3%, 98.2% and 99.3%. Adult rose from 65% to only 74%.

## Honest sites that Adult lost

Nearly all of Adult's honest rejections had two causes, and either could strike a medical table. With one new
set of generators, 2,700 honest batches and colluders that lie low:

| Step, cumulative | Rejected | Worst site | Main reasons |
|---|---|---|---|
| Before | 19.4% | 100% | `window_value_pair` 360, `label_share` 149 |
| A window's statistics are divided by the batch threshold over its floor. `label_share` ignores a common class that the patient mix predicts. | 2.6% | 68% | `label_signal` 50 |
| `label_signal` ignores that case too; both only above 96% of the rows | 0.74% | 6% | `label_pair` 9, `value_pair` 6 |

- **Window thresholds were never calibrated.** One calibration batch fills no window, so its statistic is zero
  and the threshold stayed at the floor: 5, below the 6.4 of a single batch. Scaling the statistic needs no
  change to the ledger's rules.
- **Youth sites have almost no high incomes,** as a children's hospital has almost no adult disease. Exempting
  the common class outright would pass a general hospital whose outcomes were erased. Predicting the share from
  the reference's bins was considered, but validators without children would still expect a few percent. So the
  exemption asks only that one column favors the class by 1.1 in log-odds, on average.
- **Wrong guess:** that `label_share` was their only failure. It hid the next one: their few positive labels are
  privacy noise, which has no signal.

## Decoys

A decoy swaps cells among the rare class's rows, so that a pair of ranges gains 60 hits and no column's
distribution changes. The first version seemed to show a perfect defense: 100% rejected with 160 decoys,
even by the old search. A control without a trigger was rejected just as often, so the decoys had exposed
themselves. The attacker now screens each decoy against a reference of its own.

| Rejected, of 108 range triggers | Diabetes | Sepsis |
|---|---|---|
| Release 0.1.0: 32 seeds, one for each two columns | 50 | 92 |
| Up to 128 strong seeds, any that do not overlap | 94 | 105 |

The second row includes every change above; the quota's own share was not measured.

## Windows

Review found four ways around a window. The last rows of a batch that overfilled it were dropped. The
thinning of the majority class was predictable. Concurrent batches could overwrite a failed result before
the ledger saw it. And a batch that scored between the floor and the threshold was accepted, yet stayed
out of the window. All four are closed.
