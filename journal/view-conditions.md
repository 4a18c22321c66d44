# When a version has a consensus view

## Problem

Release 0.3.0 served a version's last model whenever no source was recalled. That gave four wrong answers:

- With at most 2c publishers left, no new model could be fitted, so the old one stayed, with a suspended site or a smaller c.
- A model needed only 2c + 1 publishers, of which nearly half may collude. Harm had been measured with a tenth.
- A version that was offered for citation covered 8 of 16 publishers, and gave a mortality of 14.4% against 9.3%.
- A fit that started before a suspension registered after it.

Suspensions and c are not in the pool log, so a reader of a pinned version could not know about either.

## Where the rule lives

Decided by reasoning; only the last was built.

| Option | Fault |
|---|---|
| Each client compares the model with the directory | The directory changes, so a pinned version would gain and lose its view. Old clients would keep serving. |
| Storage nodes refuse to render | The same, and clients now render by themselves. |
| New entry kinds for a suspension and for c, and a rule in each client | The rule exists in Go, Python and the gateway, and coverage needs a listing of the log. |
| A new entry kind for a withdrawal | A storage node of 0.3.0 would copy it without indexing it, and serve the old model even after its own upgrade. |
| **The ledger appends a model entry without a file** | Programs that list model entries must skip it. |

Every copy of the log already indexes a model entry, so `get-log-index` finds the withdrawal in place of the model and answers -1,
which clients of 0.3.0 treat as no view. The entry precedes the batch or recall that causes it, so no version has both the
cause and the model. One function checks a registration and a served model. An accepted batch costs the ledger one more read.

The first draft had the fitter send the version that it had planned from, so that the ledger could tell a site that was left out for a
recall from one that came late. It is simpler to forget a site at its recall, until a batch or a model shows it again.

## The limits

**5c publishers.** The scan fit already forms 5c voters, so below that its trimming was outside every measurement. The table view
averages the middle 40% of the votes, which fails at 30% colluders; 4c would leave little margin. 10c, the ratio of the earlier measurements,
would need every hospital of 60, and 20 publishers in an alliance of 16. With 5c, the 16-site walkthrough needs 10 publishers and the demo 5.

[Tables](table-view-votes.md#few-publishers) and [scans](scan-consensus-harm.md#few-publishers) give the harm at that limit.
It is higher than with a tenth. For tables, the adaptive shift with 30 publishers is 0.39 / 0.85 / 1.49 log odds for 1 / 3 / 8 values, against
0.16 / 0.39 / 1.29 with 60; for a rare outcome it is about twice the limits, which hold only from 10c. The card's bound reflects that.
For scans, the worst gain on simulated radiographs rose from 6.2 points to 16.8 with 30 publishers,
21.2 with ten and 28.3 with five. The last two miss the target of 20. A higher minimum for scans would leave a small alliance
only the published view, where poisons gain up to 100 points, so the miss is stated and the view is served.

**90% coverage.** A stricter limit would close a large table for each new publisher. With 90%, the missing sites are no more than the
alliance already tolerates as colluders, and any statistic that is a mean over sites moves by at most a tenth of the difference
between the two groups. That is a judgment, not a measurement. Below 9 publishers, each new one withdraws the view for one fit.

## What went wrong

Those short withdrawals made `site publish` followed by `site status` fail. The status commands now wait up to 20 s for a running fit.
In the first version of that wait, the rest of the report was taken before it, and showed a working view without its model.
