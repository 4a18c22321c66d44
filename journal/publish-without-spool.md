# Publishing without a spool

## Problem

A retry must never produce a second release, and must not fail as a conflict. The starting design
had the site write each batch to disk until its acknowledgement, so that a retry sends the same
bytes even after an upgrade changes the sampler.

## Options

| Option | Cost for each batch | After a crash or upgrade |
|---|---|---|
| Spool the batch | 2.4–3.1 ms for labs and 20–29 ms for scans on the critical path, and 0.7 or 15.7 MB written | Same bytes. A restored old disk has lost the spool, so the case below is needed anyway. |
| Spool only the request | One small synced write | Resumes by itself, but still needs the case below |
| **No spool** | None | The caller repeats the request |

The times are `BenchmarkWriteFile` in `internal/base/durable`: three runs on a loaded machine. With one
disk under the whole cluster, a spool would add 1 byte written to storage's 2.5.

## Decision

No spool. The rows are a function of the generator's secret and the release ID, so an ordinary
retry has the same content. If the sampler or the newest generator has changed, there are two cases:

- No earlier attempt was registered. The new content takes the ID. It costs no privacy, because the
  generator is what is charged.
- An earlier attempt was registered. The ledger answers "conflict". The site then reads that release,
  and returns it if its table, row count and any named generator match the request.

Either way the ledger holds one outcome for the ID. `TestHospitalCommands` kills a site, retrains it
and repeats a publish.

What is given up: a site that crashes does not finish an unacknowledged manual publish by itself.
The command fails and prints the release ID to repeat. Scheduled publishes derive their ID from the
period, so they do resume.
