# Injecting faults into unmodified processes

**Problem.** Fault tests must run in a fresh clone, without root, against the binary that ships.

| Fault | Options | Choice and cost |
|---|---|---|
| Partition, delay, bandwidth | iptables or netem (root); hooks in package `rpc` (a test path in the product); a proxy for each server (cannot tell who is calling); a proxy for each client | A proxy for each client, through the `proxy` field that hospitals need anyway. Only processes with an affected connection get one. If a node can be partitioned that is all of them, and all bulk traffic crosses the runner. |
| Full disk | A small tmpfs (root or user namespaces, and `fsync` becomes free); filling the real disk (hits every process); `RLIMIT_FSIZE` of zero | The limit, set with `prlimit`. Writes fail with `EFBIG` and free space looks unchanged, so a real `ENOSPC` needs separate machines. |
| Old disk | Copy while running (not a state that a crash can leave); pause for the whole copy (a second fault); two passes | Two passes, paused only for the files that changed during the first. |

## What failed

The first `peak_failover` run exhausted 20,000 file descriptors while the leader was paused. `io.Copy`
between sockets holds a kernel pipe for each direction even when idle, so a proxied connection took six
descriptors, and a tunnel to the paused node outlived its client. The runner then could not open PID
files and reported every process as crashed. An idle connection now waits in a plain read and takes two
descriptors, a tunnel closes with its client, and a parent knows its children's PIDs without a file.

## Processes and ports

Each child inherits a lock on its PID file, so liveness survives PID reuse without a supervisor. The
runner's and the demo's children get a parent-death signal; a test kills the runner and finds none left.
Ports are random and below the ephemeral range: a port from `:0` can go to an outbound connection while
its node restarts, and clusters that scan upward take the ports of each other's stopped nodes.

## Model cache

Training labs and scans for 60 sites took 218 s on a busy 32-core machine; a run that found most of them
cached took 5 s. A hash of the binary would invalidate the cache on any change, a version constant gets
forgotten, and reading the source tree fails on other machines. `cirrus-bench` embeds the source instead,
and hashes the import closure of each generator and screen separately.

## Several machines

A fixed start time must guess how long training takes, and a coordination server is one more thing to
deploy. Runners share the exchange already, so each joins a member whose name holds its proposed start,
and all take the latest. Schedule and victims follow from the seed, and each runner joins its own sites,
so only the operator profile has to be copied.
