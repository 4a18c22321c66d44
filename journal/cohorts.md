# Cohorts and their predicates

**Problem.** Readers filtered millions of rows themselves, and nothing said that a rare cohort is mostly noise: stroke at ages
18 to 24 was six times too frequent.

## The parser

| Library | Result |
|---|---|
| `rqlite/sql` | SQLite's grammar would fit best, but no version could be obtained |
| TiDB's parser | Its latest version needs a newer Go |
| `xwb1989/sqlparser` | Its latest version is from 2018 |
| `AfterShip/clickhouse-sql-parser` | Chosen: maintained, no dependencies, and 1.5 MB in a minimal program |

ClickHouse binds `BETWEEN` and `IS` differently from standard SQL, so the compiler allows no condition as an operand. 200 seeded
random predicates then select the same rows as DuckDB, and 160,000 fuzzed inputs found no panic. A misspelled category and
`= NULL` are refused, because each would silently select or pass nothing. `IN` repeats its left side, so the size limit alone
allowed a million operands; they are counted too.

A condition on one column becomes a table of 256 truth values. Others are evaluated in blocks, one operation for each loop, so no
processor fuses two. Rows are selected by rejection, which is exact and needs nothing of the model: 100,000 rows of a cohort of
0.09% took 17 s of CPU on a table of six columns.

## The warning

The first plan was to compare the cohort's patients with the noise's scale, but a reader knows no site's size. Each site's noise is
independent, however, so it shows as disagreement.

The data were 12 sites each of BRFSS (4,300, 25,600 and 200,000 resampled rows), Diabetes-130 (8,000) and Adult (4,000), at epsilon
1 with the generators and views of 0.6.0. Of 7,283 random cohorts of one to three conditions, 860 were *bad*, with a share in the
view off by over a factor of 2, and 5,305 were *good*, within 1.25.

| Warn if | Bad warned | Good warned |
|---|---|---|
| The share is under 0.1% | 56% | 3% |
| The share is under 0.5% | 92% | 10% |
| The view and the median site differ by 1.5 | 30% | 1% |
| The sites' quartiles differ by 1.5 | 82% | 9% |
| The view and the quartiles span 1.5 | 85% | 9% |
| That, or the share is under 0.1% (chosen) | 88% | 9% |

A fixed 0.5% does as well on this mix of mostly small sites, but cannot follow the sites' size; the chosen rule warned of 4% of
the good cohorts at the large ones. On 8,616 new cohorts of the same fits and of Adult at 100,000 rows, it warned of 90% and 10%,
and 1.6% of the cohorts without a warning were bad. The sites were random splits, so real hospitals' differences will warn more often.
Only the cohort's share was scored, not the statistics within it. Credit: CDC (BRFSS), Strack et al., and Becker and Kohavi.
