# Ninety fits within one cap

## Problem

The ledgers added epsilons, so the default cap refused a table's tenth fit: two and a half years of quarterly refreshes.
A fit's noise is zCDP, and those costs compose to the same cap after 90 fits. Three things stood in the way.

- The input check was bounded only at the fit's own Rényi order, about 35. The default cap's order is 4.3.
- A stored charge has only an epsilon and a delta, and does not say which mechanism it paid for.
- Every replica must reach the same verdict, and `math.Log` differs between architectures.

## The rule

A cap fixes the order α at which zCDP converts best to its epsilon and delta. A fit is allowed if the sum of the
divergences at α, plus the conversion's overhead, stays within the cap. That is the Rényi filter of Feldman and Zrnic
(2021), which holds when each fit's cost is chosen after the earlier results. Choosing the best order for each total would
show 1.0 after one fit, where this shows 4.3, but has no such proof. Accepting whatever either rule accepts has none
either: it is a union of two filters.

## The input check

| Option | Outcome |
|---|---|
| Keep the bound on a whole run of refusals, and use that divergences grow with the order | 10% more for each fit: 82 fits |
| Bound the run at α itself. A run is a rounded exponential variable, so its moment is at most e^−t / (1 − t), with t = α/S. | 1% more. But a fit at a lower epsilon paid for the earlier draws one by one, and any other fit paid for the run. The fit is chosen after the refusals, so it picks the smaller of two bounds afterwards, which no supermartingale covers. I had first taken this option for sound. |
| **Pay for every draw** | Chosen |

One patient moves a draw's log odds by at most 1/S, so its privacy loss has the range 1/S, and it is 1/(8 S²)-zCDP (Cesar
and Rogers, 2021). The next fit subtracts all draws from its own rho. A whole fit is then zCDP, and the factor 1.25 on
delta is gone. A fit with one draw keeps 99.83% of its rho, against 98.8% before; the two are equal at seven draws.

The price is that refusals are no longer free. A draw is allowed only if a fit that pays for it, with at most half its
rho, is within the cap. So the cap also covers draws that no fit follows. After about 290 refusals, `site train` asks for
one fit at a higher epsilon. The counts had to survive a restore, so they moved from files into the ledger and its mirror.
A fit reads them after its charge: a concurrent draw from just before it may have relied on the same part of the cap.
The noisy counts that the next check compares are a share of the fit's accountant, as before.

The rule `sum` also lets a fit be chosen after the draws that it pays for, so adding epsilons no longer proves it. The same filter
does: the rhos of budgets add up to at most the rho of their sum (`TestSumCapImpliesTheZCDPFilter`).

## Telling the mechanisms apart

| Option | Outcome |
|---|---|
| One conversion for old and new charges | 18 fits |
| A field in the charge | Pool entries, receipts and 0.6.0's nodes drop it. A restore from the pool log would count new fits as old, and raise the cap to cover them. |
| A command that declares mechanisms | The same after a restore, and one more message before each charge |
| **Six fixed bytes in the artifact ID** | Chosen. Every record keeps the ID, and the site's MAC covers it. An old ID has them by chance with probability 2^−48. The header's hash shrinks from 16 bytes to 10. |

The exchange cannot verify the tag, just as it cannot verify an epsilon.

## Old charges

Adding them on top would leave a site that has spent 9 of 10 with nothing. They are converted as far as their own epsilon
was proven. Let ρ and α' be the rho and order of the old fit, at delta/1.25. Its input checks used u ≤ ρ/2, its noise ρ − u,
and the privacy loss L of the checks satisfied E[exp((α' − 1)(L − α' u))] ≤ 1.25. For α ≤ α', replace α (ρ/2 − u) by
α' (ρ/2 − u), and apply Jensen's inequality:

    D_α ≤ (α + α') ρ/2 + ln 1.25 / (α' − 1)

That is 0.32 at the defaults, against 0.064 for a new fit, and it also covers an old fit without a check. The code adds 2%
for the old floating-point search, and `TestLegacyTotalBoundsGatedAndUngatedFits` compares the two. Nine old fits leave
room for 45 new ones. Above α' nothing is proven, so the charge's epsilon and delta are added on top, and that delta exceeds
the cap; it happens only if one fit is about as large as the cap. The input checks of releases before 0.5.0, and some of 0.5.0, were never paid for
under any rule, and no conversion can recover their number.

## Integers

A logarithm is 56 squarings of a 64-bit mantissa. Orders come from a fixed grid with steps of 1%, and the accountant
takes its rho from the same function, so a fit never spends more than the ledger counts. A total is kept as a slope and
an offset in the order, so it depends on no cap, and reports show both rules without reading the charges.
