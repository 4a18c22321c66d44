# Panel verdicts: exact quorums, one ledger entry

Partly superseded: its entry for each verdict, by [panels-at-storage-nodes](panels-at-storage-nodes.md).

## The rule

Colluders answer first, so any rule that takes the first replies favors them. Chance that five
partners among 59 sites decide alone (prototype figures): mean of 5, up to 37%; median of 5, 0.29%;
median of the first 5 of 10 invited, 3.0%; the first 5 of 10 all pass, 0.005%; six pass, 0.

The quorum is therefore computed from the hypergeometric tail, for the number actually invited. It
uses big integers: a floating-point tail could round differently on two replicas at the 1e-9 boundary
and split the ledger. A test compares it with a floating-point sum.

A verdict depends only on three counts: invited, passed, failed. Enumerating the counts thus covers
every order of replies, silence and failover, for every alliance of up to 60 sites. That test found
a bug: with six validators, three passes and three
failures stayed pending forever, because the winner had to be strictly ahead. One leader never gets
there, but the scores of two leaders can merge. A tie at the majority now rejects.

The sampled test then checks the scheduler: 10 million poisoned panels at 60 sites and 50,000 at
600, none accepted.

Calibration was designed with 2c + 1 scores. At 600 sites that is 121 scores for each of 600
batches. It uses the seat count of a contested panel instead, which is the same 13 at 60 sites, and
33 at 600.

## An entry per score, or per verdict

| Option | Score entries per release | Follower CPU for 2,500 releases | Leader CPU |
|---|---|---|---|
| Commit every score (`3267922`) | 6.0 | 5.1 s, 4.8 s | 14.3 s, 12.3 s |
| **Hold passes at the leader; commit failures and the deciding set** | 1.0; 1.8 with six vetoing sites | 4.1 s, 3.9 s | 11.0 s, 11.5 s |

Entries are from the simulation. CPU is from `BenchmarkReleases` against five coordinator processes,
on a 32-core AMD EPYC virtual machine at a load average above 150; a third pair of runs was refused
as overloaded under both options. The gain, about a fifth, was smaller than six times fewer entries
suggests: each signature is verified once per replica either way, and a saturated leader batches
its syncs. The price is that a failover forgets held passes, so the releases then in flight are
scored again.

A failing score must not be forgotten, or a failover would give the publisher a second chance at a
unanimous panel. The validator's call returns only once it is committed.

The command carries scores and no verdict, so a scheduler bug cannot accept a batch. Verifying the
signatures again on every replica takes about half of the 1 ms that a release costs to apply.
