# A connection verifies which node it reached

## Problem

Every node's certificate was verified against one name, `node.cirrus.internal`. That proves the role, but not the node.

- Three of five coordinators restarted at each other's IP addresses, and DNS followed 5 s later. There was no leader 90 s
  after that. The wrong peer answered the stream's pings, so the name was never resolved again.
- Two storage nodes that swapped addresses stayed unreachable. The heartbeat noticed the wrong name in the answer, but
  returned the connection to the pool, and reused it every 200 ms.
- A restore counted a removed node at its replacement's address as that replacement. A quorum of answers by address is no quorum.

## Options

| Option | Outcome |
|---|---|
| Compare a name in each answer | What the heartbeat did. Every endpoint needs the field, the request has already had its effect, and the connection survives. |
| A DNS name for each node in its certificate | Needs new certificates for every node, and so fails during an upgrade. |
| Verify the dialed host, as a browser does | Node certificates already name their host. But two nodes on one host pass for each other, and so does a removed node at a reused address. |
| One map from address to name in the client | A stale map refuses a replacement at the same address for good, and a member's profile holds only addresses. |
| **The caller names the node, and the handshake compares the certificate's common name** | Chosen. Every release has written that name. |

`Client.ForNode` has one connection pool for each name, because net/http pools by address. With a shared pool, a connection
that an unnamed call opened would skip the check.

## Callers that know only an address

A leader hint, a profile's list of coordinators and a site's list of storage nodes are addresses, and any node's answer is
right for them. They can still be stuck: a follower behind the leader's outdated address names that same address forever.
Such a caller takes the answer, but stops reusing a connection whose certificate lacks the dialed host. Refusing it would
lock out a member who reaches a node under another host name. That member now pays one handshake for each call instead.

## Results

One run each, with five nodes in each tier as processes on one loaded machine.

| Trigger | Before | After |
|---|---|---|
| Three coordinators swap addresses | No leader after 90 s | Healthy 6 s after DNS is correct |
| Two storage nodes swap addresses, then two others stop | No publish in 30 s | 7 of 7 publishes succeed |
