# Splitting patients, and the site's own ledger

## The split

The generator and the reference use different patients. If adding one patient could move others between the parts, each fit would see far more than one patient change, and its noise would be too small. With IDs, a keyed hash of the ID solves this. A schema with `one_row_per_patient` has no ID:

| Hash input | Effect of adding a row | Bias |
|---|---|---|
| Row number | Each later row changes part with probability 2 × 0.2 × 0.8 = 32% | None |
| Fresh randomness | None, in distribution | None, but patients change part at every refresh |
| Row content | None | Identical rows all go to one part. In BRFSS 2020 (CDC), 9.4% of rows have a duplicate; in a narrow table, whole combinations would vanish from training. |
| **Row content and its occurrence number** | One part gains one row | None |

The last works because identical rows are interchangeable: the k-th copy always goes to the same part, whichever patient it is. Only it was built; the others were rejected by this analysis. Without IDs, a patient whose values change may change part. So the costs of generator and reference are added, although disjoint parts would allow their maximum. The 20% held out was not tuned.

Training copies one part at a time and leaves the dataset intact, since the quality report and repeated fits need it. For 2 million scans (1.46 GiB), reading alone peaks at 3.0 GiB under Go's default collector target. The whole run peaked at 3.8 GiB with a target of 20% during the fits, and 3.4 GiB with 10%, against a limit of 4. The runs took 31 s and 40 s, at load averages of 34 and 62, so the setting's cost in time is not known.

## The ledger

- **Charge and fit are one call.** With separate calls to charge and to save, a retry could store fresh noise under an old charge. `CreateArtifacts` takes the fits as functions, syncs their charges, and only then runs them. A generator and its reference are charged together or not at all.
- **One replaced file, not a log.** A site has tens of charges. An append-only log must treat a torn tail as normal, and then cannot tell it from a truncation that lost a charge. The file has a checksum instead.
- **Copies merge by union.** Each charge has a random ID, so the ledger, its mirror, the artifact headers and the exchange's list merge in any order. Taking the largest total would lose spend after a rollback followed by a new fit. A backup taken during a fit can count that fit twice when only the exchange knows its artifact, which errs toward privacy.
- **No reset.** A command to recreate a lost ledger from the exchange was rejected: patient privacy does not trust the exchange, which could report zero.
