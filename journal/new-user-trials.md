# Trying the four jobs as a new user

## Method

The researcher's, hospital engineer's and privacy officer's shell commands were pasted from the docs
into an empty directory, with no pause between them, before the code was read. The operator had no
guide, so one was written from `--help` and then carried out. `clients/python/tests/test_docs.py` now
repeats all four, Python blocks included, in about a minute.

All figures come from a 32-core AMD EPYC virtual machine at a load average of 35 to 130. Compare
within a run only.

## Stumbles

| Stumble | Found by | Fix |
|---|---|---|
| `site score` right after `site run &`: "not running" | Trial | Commands wait 3 s for the agent. |
| Five of six sites were refused right after the last `site train` | Trial | `publish` waits 15 s for calibration. |
| After 16 sites published, the consensus view silently used a model registered before the last six | Trial | See below. |
| The README stops the cluster that the other pages continue from; the audit page used an invitation that nothing had written | Reading the docs | Each page starts with `cluster up`. |
| A rolling restart required a hand-made HTTPS call and a search of the logs | Writing the guide | `alliance status --wait` |
| A mistyped address left half an alliance on disk | Trial | Addresses are validated first, with exit status 2. |
| A stopped cluster gave only "connection refused" | Trial | The command's message has the next step. The 30 s of retries remain. |
| `pool serve &` and `pool urls` could each create a token, making every URL invalid | Reading the code | The token is created with a hard link, which never replaces a file. |
| A busy connection never closes, so it outlived its certificate and was then `forbidden`, although the member had renewed six months earlier | Reading the code, then a test with a 6 s certificate | The server closes it with a retryable error. |
| `/readyz` probed with the certificate that it had loaded at start | Reading the code | It loads the profile for each probe. |
| Hugging Face `datasets` refuses the scans' fixed-size binary column | The benchmark | Documented: pass `features`. |

One fix caused a fault. The first wait for the agent bounded its retries but not each call, so a
stopped (SIGSTOP) agent made `site publish` ignore `--timeout`.

## Waiting for the consensus model

| Option | Outcome |
|---|---|
| Retry only while there is no model | Misses the observed case, a model of the first publishers. |
| Each client compares the model's sources with the log | Repeats the refit rule in Go and Python, and needs the whole log. Not built. |
| **Ask a storage node which refits are pending** | One call; the rule stays in `planModel`. |

Readers wait only for a missing publisher or an unsafe model, not for a retrained generator. The wait
ends with a warning after 30 s. Scan refits exceeded that in all three loaded test runs, because a node
pauses for nine times its last fit. Python pins a version before it knows the table, so it waits for
all tables.

## Python loader

Wrong guess: that one comparison with `datasets` would do. Its documented route to shuffled tensors
gives 1,000 to 3,500 rows a second, and custom code over its Arrow format several hundred times
more. The benchmark has both. Against the latter, unshuffled, the first loader was 1.4 to 3.0 times as
fast on labs.

| Change | Own effect |
|---|---|
| Reader threads scatter rows into the shuffled window; a minibatch is a slice | Labs: 1.7 to 2.0 times that baseline, so no measurable gain. It takes the copy off the training thread. |
| Nulls become NaN by one mask, not by Arrow's branch for each cell | Conversion of a lab batch: 7.2 to 3.6 ms |
| Arrow's `to_tensor` instead | 10 to 16 ms; dropped |
| 4 threads instead of 8 | 32 lab batches: 546 to 368 ms; context switches 3,298 to 890. Scans unchanged. |
| XXH3 instead of SHA-256 for cached files | SHA-256 was 15 of the 21 ms to read a scan batch. Downloads still use it. |
| Scatter each row as one opaque element | CPU for 32 batches: labs 0.56 to 0.46 s, scans 0.68 to 0.62 s |
| Windows from Arrow's memory pool, to avoid page faults | Scans 0.68 to 1.06 s; dropped |

The final figures are in `docs/results/components.md`. The closest case is labs against custom shuffling: 1.8, 2.2
and 2.0 times, and 2.4, 2.2 and 3.0 in a repeat.
About half of the remaining time is Arrow's Parquet decoder. A decoder for Cirrus's own
layout was not built, because it would tie the client to the writer.

## Command latency

One run each, in milliseconds, with about 70 and 2,570 lab batches in the pool.

| Command | Small | Large |
|---|---|---|
| `cirrus --version` (start-up) | 83 | 50 |
| `pool versions`; `alliance status`; `cluster status`; `site status`, `budget`, `score`, `publish` | 90–184 | 41–113 |
| `pool show`, `pool urls` | 132, 99 | 234, 235 |
| `pool pull`: published, repeated, consensus | 342, 201, 301 | 3,465, 1,486, 6,059 |
| `pool evaluate` | 4,743 | 3,435 |
| `alliance backup` | 124 | 241 |
| `audit export`, `audit verify` | 115, 157 | 230, 936 |
| Python `open_version` | 60 | 52 |
| Python `open_view`: all, first 8 batches | 14, 5 | 96, 100 |

`site publish --batches 2500` took 25.5 s, and `site train` on 30,000 patients 3.2 s.

The worst gap was log listing, the only cost that grew without need. Python read the whole log to
select eight batches; it now stops early (100 to 16 ms). Both clients paid one round trip for each 128
entries, and now read ahead. On loopback that gains nothing. Through a proxy that delays each request
by 80 ms, `pool show` on the large pool went from 2.53, 2.93 and 2.82 s to 1.91, 1.70 and 1.75 s.
A whole view still lists the whole log, at about 0.05 ms an entry.

## The manual after its split

The manual had 37,000 words, and most pages mixed commands, formats, methods and runs. Moving the pages into four
directories changed none of that, so each was rewritten to hold one kind of content. Internal constants were left to
the code, and the detailed runs went to the entries of their decisions, as "Figures that the manual gave for 0.4.0".

The guides were then followed on a cluster of 16 sites, with the blocks that no test runs: the cache, a suspension, a
recall, `declare-lost`, a restore, the four mappings and `pip install`. The systemd units and the rolling restart over
SSH were not tried. One step misled: the README ran `pool show` before the first fit had finished, so a new user's first
card said that the table had no consensus view. `pool pull` waits for that fit, and now comes first.
