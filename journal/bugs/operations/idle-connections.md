# One reader's idle connections crashed a majority of the coordinators

**Found by** the independent check of 0.5.0 (a model), in the recovery area.

**How it showed.** A reader left its connections open until each coordinator had no descriptor left. `alliance suspend`
hung, and two coordinators restarted when Pebble could not open a table file.

**Cause.** No server limited its connections, in total or for a caller.

**Fix.** `rpc.Serve`, which every server uses, keeps the accepted connections of the process below three quarters of its
descriptor limit. Beyond that, it closes a connection of the caller that has the most. The operator and the nodes thus
keep theirs as long as anybody holds more.

Two other designs were dropped. A fixed limit for each certificate has no good value: 300 jobs may share one profile,
and six colluders multiply any limit. Exempting the operator's and the nodes' roles would exempt a revoked operator and a
removed node, whose certificates still complete a handshake.

The same search found that a member could make a storage node or cache buffer a 2 MiB request on every connection. It
now has four requests above 16 KiB in memory at a time, and the others wait unread.

**Cost.** One mutex operation for each change of a connection's state. Below the limit, nothing is refused.

**Not bounded.** The responses that a slow reader has not yet taken are limited only through the connections.

**Tests.** `TestLeakedConnectionsLeaveANodeItsDescriptors`, `TestCallerWithTheMostConnectionsLosesOne`,
`TestMemberHoldsFewLargeRequests`.
