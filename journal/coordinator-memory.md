# A coordinator's memory

## Problem

Leaders peaked at 3.0 to 5.4 GiB with 1,600 to 2,000 sites. We expected a leak.

## Measurement

`BenchmarkPipeline` with 2,000 sites at 30,000 releases a minute had 419 MiB live and 1,799 MiB resident. Signature tables held 171 MiB, and Pebble 106 MiB
of its 256, which are on Go's heap in a build without cgo. The tile caches can add 320 MiB. `GOGC=300` had been chosen for a small heap, and multiplied all of these by four.

One cache was bounded only by its count of 65,536 records. A policy of 2,000 validators takes about 100 kB in it, and each calibration can add one. It is now bounded by bytes.

## Options

| Option | Outcome |
|---|---|
| `GOGC=30`, as on storage nodes | Not tried. The leader allocates 420 kB for each release, and each collection scans the stacks of all connections. |
| A fixed `GOMEMLIMIT` | Not tried. A larger alliance would collect without pause. |
| **At most 640 MiB of growth, within 50% to 300%** (package `gclimit`) | 1,228 MiB resident. The leader took 2.10 CPU ms a release, against 2.11. |

Each is one run. A second one with `GOGC=300` reached 2,257 MiB, but shared its cores with other work.

On 30 machines, `failure_at_scale` then peaked at 1.6 GiB, against 3.0 before. That build also had the [smaller directories](directory-herds.md).
