# The queues that remained with 1,000 sites

With a [cheaper ledger](leader-cost.md), `scale_1000` reached its throughput in the first run. Its latency targets are
still missed. Each row is one run, and the first three each had their own set of machines, as did the last three together. Other work on
storage nodes, screens and sites landed between the rows, so no difference is one change's gain.

| Build | Seed | Accepted a minute | Honest refusals | Lab p50 | Lab p99 | First batch p99 |
|---|---|---|---|---|---|---|
| Cheaper applying, portable comb | 34 | 66,147 | 1,723 | 0.79 s | Infinite | 7.7 s |
| And AVX-512 signatures, batched checks, demotion, 8 model downloads (`608415e`, with timers) | 34 | 67,759 | 0 | 0.34 s | 1.2 s | 4.4 s |
| And compressed models (`cb8922b`), with 40 machines for sites and readers | 34 | 66,982 | 879 | 0.54 s | 7.7 s | 3.2 s |
| And 48 uploads and 32 model downloads at a time (`26af72e`) | 9161 | 67,889 | 135 | 0.45 s | 1.8 s | 3.6 s |
| The same | 7321 | 67,998 | 530 | 0.34 s | 2.3 s | 3.6 s |
| The same | 4409 | 66,173 | 1,921 | 0.36 s | Infinite | 2.7 s |

Only the last two runs made their final reads. The second build also took 120,000 lab batches a minute for 10 s, without a
refusal and with verdicts at a p99 of 0.8 s or less. Its leader used 2.7 to 3.2 cores at 80,000. The last build took 96,000
on other machines, one of which was fitting a model.

Wrong guess: that the second row would repeat. We do not know whether its machines were more even, or a later change did harm.

## A slow storage node keeps its uploads

In most runs, some 1 to 10% of the uploads took 5 to 12 s while the median stayed under 0.6 s. That fits one node of 15 with a
queue. The candidates had lost over a core to other guests, or were fitting a model, but we did not record the node of
each upload. The busiest sites' slots fill with such uploads, and they refuse the next requests.

| Option | Result |
|---|---|
| **The acknowledgement says that the upload queued, and the site avoids that node for 5 s** | Kept. In the second run, no upload waited over 3.9 s for its turn. But the signal comes after the wait, and most sites publish too seldom to use it. |
| **48 uploads at a time, not 32** | Kept, without evidence of a gain. With 13 of 15 nodes, a write took 170 ms instead of 50, so 32 would leave cores idle. It broke the bound on a quiet site's wait, so only a site's first upload may use the added room. It also delays the signal above. |
| A node with a queue waits 250 ms before it asks for the body | Not built, and the first thing to try. The site's hedge would then move the upload at no cost in bytes, for quiet sites too. Under a general overload it adds two handshakes to each upload. |
| A node stops sending `102 Processing` for a queued upload | Not built. It brings back the [copies](thousand-sites.md#hedges-multiplied-the-overload) of a general overload. |

## Jobs that start together

All 3,000 consensus readers start at once, and are an eighth of the samples, so they set the p99 of the first batch. Later
first batches have a p99 of about 0.5 s.

| Step | Their p50 | Their p99 | Cause of the wait |
|---|---|---|---|
| Before | 4.4 s | 11.4 s | Uploads fill the window, so each node served one model at a time |
| Models have their own share, of 8 | 2.7 s | 6.9 s | 1.7 MB for each job, and about four requests, because every node had a queue |
| 0.54 MB with zstd, and no hedge of a queued model; twice the readers' machines | 1.6 s | 4.9 s | Not the readers' processors, of which under half were busy |
| A share of 32; the usual machines | 1.7 to 2.4 s | 3.4 to 4.5 s | Not measured. A first batch costs a reader about 60 CPU ms, or 2 s of a machine's free cores for its 155 readers. |

The first version of the compressed download pinned the plain file inside the load of the compressed one, and so refused
every model at a node with a small cache.

## Final reads of sealed releases

The harness read 100,000 releases in random order, which evicted each of the leader's 64 cached tiles before its next use.
Some runners had not finished that step after 90 s. In the order of their publishes, all final reads take about two minutes,
and the runs above used that order (`4b110a2`). It was then reverted: it made the check easier and left the slow lookups in the product.
