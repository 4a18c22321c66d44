# A failure at the peak, with 1,600 sites

## Questions for separate machines

In `failure_at_scale`, the leader, three of nine storage nodes and 300 sites fail at 40,000 batches a minute, while 1,500 jobs start.
With 0.7.0, permits and first reads waited 12 s in a similar run. What do they wait for: the survivors' links, their processors, or a timeout?
And why does the wait outlast the failure? One machine cannot hold 1,600 sites, and its nodes share one disk and have no links.
Thirty machines are the fewest that give each node its own, and 100 sites to each of the others.
