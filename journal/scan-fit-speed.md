# The wall time of a scan fit

## Problem

A recall closes the view until the next model. For 60 scan publishers that took 12 to 14 s on an idle machine, against a target of 5.
The real radiographs, on which the fit's harm is closest to its limits, were not available for a new evaluation. So
every change had to leave the model the same, bit for bit; its digest was compared after each.

## Steps

`BenchmarkFit`, ten classes, 16 processors of an idle 32-core AMD EPYC virtual machine; median and range of three runs.

| Change, each on top of the last kept one | 60 publishers | 600 publishers |
|---|---|---|
| Four workers, as in 0.3.0 | 13.2 s (13.2–13.5) | 13.4 s (13.0–13.7) |
| All processors | 10.2 s (10.0–10.3) | |
| Two shards in each step of the last network, on new goroutines | 9.6 s (9.1–9.8) | |
| Eight shards | 10.0 s (9.2–10.8) | |
| Four shards (`8564e52`, since replaced) | 7.8 s (7.2–8.0) | 7.0 s (6.4–7.4) |
| **Four shards, on workers that poll for 200 µs before they sleep** (another machine of the same kind) | 6.9 s (6.4–7.0) | |

The voters also train beside the templates now, which was not timed alone.

The guess was that four shards would cut the last network's 7,600 steps to a third. A step takes about 1 ms and has two barriers,
and waking a thread took about as long as a shard. Polling helped less than expected too. It was also faster on an overloaded
machine (10.5 against 15.0 s, one run each), because the caller takes every shard that no worker has started.

## Not built

| Idea | Why not |
|---|---|
| Cache each voter | Voters are a third of the CPU time, but parallel. A recall regroups the publishers and changes the prevalences that every voter trains with. |
| Start from the last model's network | After a recall, that network may hold the poison. |
| Fewer steps, a smaller adversarial probe, or averaging several networks | These change the model. They are the remaining way to 5 s, and need the harm evaluation on real radiographs. |

## Several generators of a site

Thirty sites refreshed a generator of epsilon 1 with one of epsilon 0.1, on simulated radiographs. Accuracy of the model's own network, one run:

| Rows of each site | Accuracy |
|---|---|
| Before the refresh | 96.7% |
| The newest 20,000, as in 0.3.0 | 92.9% |
| **In proportion to epsilon** | 96.4% |

## Reporting a poisoner

Exclusion starts at a score of 2, which some honest sites exceed, so the report marks only scores above 4. That value was set before this
check: with 2 of 30 sites sending each of six known poisons, they scored 7.0 to 438, and the largest honest score was 3.7.
Faint shifts that escape exclusion escape the report too.
