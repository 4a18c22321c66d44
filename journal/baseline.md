# The baseline

The baseline is commit d145aa4a6807239de525f8ed7592f4f591ce4d43, the first with a README on which the
demo, the smoke workload and a real table all ran end to end. Later speed is measured against it.

## First figures

One run each, of 25 to 40 s, with 60 sites and 300 readers (60 for scans), on a 32-core AMD EPYC virtual
machine whose host was contended.

| Offered a minute | Accepted a minute | p50 | p99 | CPU ms a batch |
|---|---|---|---|---|
| 500 labs | 498 | 151 ms | 1,183 ms | 713 |
| 10,000 labs | 3,766 | 22 s | refusals | 442 |
| 15,000 labs | 3,684 | 38 s | refusals | 397 |
| 22,000 labs | 1,601 | refusals | refusals | 473 |
| 750 scans | 598 | 635 ms | 12.6 s | 1,589 |

Smoke: 30 of 30 honest batches accepted across the leader's death, with no violation.

Sixteen sites on skewed parts of CDC BRFSS 2020: LightGBM scored AUC 0.836 from the published view and
0.838 from the consensus view, against 0.846 from the pooled real rows and 0.836 from one site's.

## Wrong guess

The kernels were written for AVX-512, and a lab batch was expected to cost under 100 ms. The measuring
machine had AVX2 only, so two thirds of the sites' CPU went to one portable fallback. A profile on the
target machine showed that at once; the microbenchmarks never would have.
