# Late uploads take only the spare capacity

## Problem

In `failure_at_scale` on 30 machines (`d3cd12db`), the failure itself refused nothing. All 430 refusals of healthy sites, and their p99 of 5.1 s, came when
300 partitioned sites returned with 6,500 batches. Each had 32 uploads hedged to five or six nodes, so 30,000 request heads arrived in 1.25 s, most on new connections.
The nodes were recovering from a fault, and so served the order of arrival: every healthy site waited 3.7 s behind the backlog.

## Design

An upload is *late* once its request is 3 s old. That exceeds an election, whose short backlog is best served in order.

- **At the site,** a late upload needs a slot from its next round of attempts until a node has its body. There is one slot after a failure. Each prompt acknowledgement
  adds one, up to eight, and a queued one removes one. No detection of a partition is needed, and a site still samples 32 batches for a silent exchange.
- **An upload that stalled keeps its slot,** because only it has the doubled timeouts that a slow node needs.
- **Waiting late uploads leave the site's window to new requests.** The requests of an outage may wait 30 s after it, where 3 s would refuse them.
- **At the node,** `Cirrus-Late` puts an upload behind all others, except for one permit in 16. Late uploads go in the order of their sites' recent late permits. They start no overload,
  and count toward no share. A false mark gains at most that sixteenth, and an older node ignores the header.

A first attempt at a node that was down also paused early bodies for 5 s, so `upload` took 122 ms for 11 while any node was down. Only a sent body, or a queue, does so now.

## Results

| `failure_at_scale`, one run each | `d3cd12db` | `4ebdfa87`, which has other changes too |
|---|---|---|
| Refused, of the sites that did not fail | 430 | 0 |
| Their accepted p99 | 5.1 s | 1.43 s; 2.2 s in the 5 s after the return |
| Mean `upload` with nodes down | 122 ms | 12 ms |
| The backlog is gone after: nine tenths; the busiest site's last batch | Not measured; 26 s | 6.5 s; 23 s |

On four shared cores: 60 sites at 50 ms, 3,000 batches a minute, and 20 sites cut off for 25 s. One run each.

| | Honest p99 | Refused: honest; cut off | Most heads in 250 ms |
|---|---|---|---|
| Before | 4.2 s | 6; 21 | 1,251 |
| A slot lasts until the permit, and each prompt permit adds one | 2.1 s | 0; 0 | 216 |
| **A slot lasts until the receipt, and acknowledgements add them** | 1.7 s | 0; 0 | 175 |

Wrong guess: that a prompt permit shows spare capacity. A node stops counting a body after 250 ms, so it grants permits promptly while bodies pile up on their way.

## Left

- For 1.25 s after the return, the cluster stored a third of the offered rate, while the sites' handshakes arrived and three storage nodes returned. The two causes were not separated.
- While the backlog drains, uploads fill the transfer window, and readers of the published view waited up to 4 s for a first batch.
- The busiest returning site had more than 256 requests. Its refused ones came back as new requests, and 62 publishes after its return were refused.
