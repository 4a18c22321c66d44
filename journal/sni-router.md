# One address for hospitals

## Problem

A hospital's firewall had to allow every node, and again after each addition. Members authenticate with mutual TLS, so
whatever stands in front must not end TLS. Every handshake named `node.cirrus.internal`, so a router could not tell
the nodes apart.

## Options

| Option | For | Against |
|---|---|---|
| Nodes forward to each other | No further program | Every byte crosses two nodes, and one node ends TLS for another. |
| A CONNECT proxy at the exchange | Exists already | It takes the hospital's one `proxy` setting, and needs an access list to be no open relay. |
| Each node has a DNS name that resolves to the router, and the handshake names that host | Conventional; members need no setting | Shards and Raft pass the router too, unless DNS is split. An existing alliance must replace every node, because addresses are fixed. |
| The member's profile names the router, and the handshake names the node's host and port | Nodes keep their addresses, even private ones, and call each other directly. Hospitals can move one at a time. | One more setting, which the invitation carries |

The last two are both built, since they differ by three lines in `link.Dialer`. The server name only routes: the
certificate is verified as before, so a wrong route is refused or noticed like a wrong DNS answer.

## What the router changes

- It accepts the connection even if the node is down, and then closes it. That failed handshake counted as an unknown
  outcome, although no request had been sent. It is now `unavailable`.
- A node's TCP statistics describe the router. The download window then treats every reader as near, and a response
  as delivered once the router has it. The effect on distant readers is not measured, and neither is the router's throughput.
- A member measures a node through the router, which adds one connection from the router to the node.
- One router is a single point of failure, and the name of each node's address is visible in the handshake.
- Members of 0.6.0 send the fixed name, and must keep their direct access.

`TestAllianceWorksThroughOnePortOfHAProxy` runs `deploy/haproxy.cfg` with Debian's HAProxy 2.6, in 8 s. No node's address
resolves, so founding, joins, uploads, scores, reads, added nodes, a key rotation and a failover all pass the router.
