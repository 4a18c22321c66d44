# Release 0.7.0 against its libraries, and against 0.6.0's manual

The tests share their authors' assumptions, about libraries and about what users rely on. So the code that is new since
0.6.0 (`6ed328c7`) was read beside the source of what it calls, and 0.6.0's own tests ran against the new programs.

## Findings

| Assumption | Fact and consequence | Fix |
|---|---|---|
| PyTorch forwards every error of a worker. | A persistent worker calls `iter(dataset)` for its later passes outside any `try` (`_worker_loop`, PyTorch 2.16). A `PositionError` there ended the worker, and the caller saw `FileNotFoundError` or "exited unexpectedly". | The first `next` raises it. `test_persistent_workers_survive_a_refused_pass` failed before. |
| `make verify-upgrade` keeps 0.6.0's readers and sites running. | Its readers speak the protocol themselves. 0.6.0's client read once, after the load, and nothing required a site of 0.6.0 to publish at cluster version 5. | 0.6.0's `pool pull` reads both views throughout, without retries, and after the refits. Each site that stays on 0.6.0 must then get a batch of each table accepted. |
| A drop-in for the mirror covers a site. | `cirrus-train@` is another unit, with `ProtectSystem=strict`, and a fit is refused without its mirror. | The unit says so. |
| The upgrade steps name every change of a documented procedure. | Four changes of recovery stood only among the features. A pass of one minibatch no longer ends a resume at the last step. | Two more steps. |

## Checked without a finding

| Contract | How |
|---|---|
| minio-go 7.4.1 | Source: with `Content-MD5`, parts are sequential and report progress as they are sent, so the idle timeout suits a slow link. A retry rewinds although the hook cannot seek. A failed upload is aborted under a new context. No test reached a second part, a retry or a second page; `TestThrottledUploadsAreRepeatedAndLongListingsContinued` now does, against SeaweedFS. |
| S3's consistency | Objects never change, and the manifest is last. A stale listing makes a backup copy packs again, or a restore take an earlier backup. |
| clickhouse-sql-parser 0.5.8 | 37,963 random predicates without redundant parentheses, with signs, `.5`, `NOT(`, `BETWEEN` and `IN`, gave SQLite's truth values on all 100 rows of three columns with nulls. None was refused. |
| `net/http` under the multiplexer | Go 1.26's source: the handler of `TLSNextProto` has `BaseContext`. The multiplexer drops a panic that `net/http` would log, but `logPanics` has logged it. |
| Raft 3.7.0 | `MsgStorageAppendResp` is stepped before the sync, against the library's advice. It only calls `stableTo`. The leader's own match rises through a `MsgAppResp`, which waits for the sync, as does the answer to a follower's synthetic `MsgApp`. |
| Pebble 2.1.7 | `LogData` with a sync covers earlier unsynced commits, because a rotation syncs the previous log. Without its periodic granter, the scheduler still grants at each `Done`; it misses only a rise of the concurrency, which is constant. |
| reedsolomon 1.15, huff0 1.21 | An empty shard is rebuilt in its capacity. `Decompress4X` fails unless it fills the capacity, in assembly too. Zstandard has no new caller. |
| Parquet, MEDS 0.4.1 | The existing test validates each exported file with the standard's own package. |
| HAProxy 2.6, SNI | `deploy/haproxy.cfg` routed hellos of 1.7 kB that arrived in two segments, 0.3 s apart, as post-quantum ones do. Names from IPv4 and IPv6 addresses and in upper case reached their node; unknown ones reached none. |
| systemd 252 | `systemd-analyze verify` accepts the units and timers, and `calendar` gives quarterly dates. |

Not checked: Amazon's own service, and the units under a running systemd.

Left as it is: `BaseContext` and Pebble's `...ForTest` constructor are not promised by their libraries. Any test of the
multiplexer, or the compiler, fails if an update removes them. A category value that ends in a backslash cannot be named
in a predicate, because the parser takes that for an escape.

## 0.6.0's manual against the new programs

| What | Result |
|---|---|
| Every command's `--help`, of both programs | No command is gone. One flag is, `resume --allow-new-pool-id`, which has an upgrade step. |
| 23 `--json` outputs, on an alliance that 0.6.0 founded, before and after its upgrade | No key is gone or has another type. The dashboard keeps its 27 kinds of series, and pulled files keep their schemas. |
| `go doc -all ./client` | No declaration is gone or has another signature. |
| 0.6.0's tests of the README and five guides | All commands succeed. Quality reports are in the new directory, which has an upgrade step. |
| Its other Python tests of reading, the gateway, recalls, connectivity and `PoolDataset` | Only tests of the dataset's position fail, 45 of them. 39 get the `PositionError` of the upgrade steps, and two met the first finding. Four differ without an error: two in `step` beside `loop_step`, where the documented expression still works, and two in a pass of one minibatch. |

A wrong guess: a hang in those tests looked like a deadlock of ours. No stack had our code, and it ended once the
loaders of failed tests were collected before the next fork.
