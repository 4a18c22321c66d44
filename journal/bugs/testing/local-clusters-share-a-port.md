# Two local clusters choose the same port

**Found by** repeated runs of the whole test suite.

**Symptom.** In one of three runs, `cluster up` failed in `TestAddNodeRefusesAUsedName`, because a coordinator's address was already in use.
The log does not show which process had the port.

**Cause.** `ChooseAddresses` drew from 6,384 ports, and released each after a trial bind. Until the node bound it, or while the node was
stopped, another cluster on the machine could choose it too.

**Fix.** `reserveAddress` leaves a socket in `TIME_WAIT` on each chosen port, and its trial bind clears `SO_REUSEADDR`, so that it fails
for such a port. That also protects a node that closed its connections in the last minute. A loopback host for each cluster would
protect it for longer, but would change the addresses that users' scripts know.

**Cost.** One loopback connection for each new node. Another cluster can still take the port of a node that stays stopped for over a minute.

**Test.** `TestClustersDoNotChooseEachOthersUnboundPorts`.
