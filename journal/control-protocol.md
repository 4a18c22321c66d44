# Control protocol: Go structs in CBOR over HTTP/1.1

## Problem

Sites, nodes and readers exchange about 50 kinds of small message. Some are signed (manifests,
scores), some are stored for good (ledger records), and a Python client must read a few. The
starting design named Connect with protobuf for control, and HTTP/1.1 for bulk data.

## Options

| Option | For | Against |
|---|---|---|
| Connect and protobuf | A schema language; generated clients | Protobuf has no canonical encoding, so signed statements need a second one. Digests become unchecked byte slices. The code generator takes 303 CPU-seconds to build (prototype figure). Bulk routes need their own error format anyway. |
| gRPC | Streams | As above. HTTP/2 moved 0.16–0.25 GB/s per core against 0.41–0.59 for HTTP/1.1 (prototype figures), so there would be two stacks. |
| **Typed endpoints on `net/http`, deterministic CBOR, JSON on request** | One struct is sent, signed and stored. One error type on every route. Python needs only its standard JSON. | No schema file for other languages. One connection for each concurrent call. |

Only the last was built; the choice was by reasoning, not by measurement.

Each endpoint declares its roles beside its types, and `protocol.ListRoutes` returns them all, so
an authorization test cannot miss a new endpoint. Pool log leaves are JSON, so that any language
can hash and parse them.

## Finding a new leader

A killed leader resets its connections, but a paused or partitioned one returns nothing, and most
calls in flight are long polls that may rightly take two seconds.

| Option | Cost |
|---|---|
| A short timeout on each attempt | Must exceed the long poll, so the stall would be over 2 s. Under overload it multiplies the load. |
| Ask a follower for the leader every 200 ms | 3,000 calls a second from 600 idle sites |
| **Long-poll one follower for another leader, then cancel the attempts at the old one** | One call every 2 s for each process with a call in flight |

Uploads use `Expect: 100-continue` to the same end. A paused storage node is noticed after one
second, before any body is sent, and a refusal costs a hospital no bandwidth. The price is one
round trip for each upload.

## Refused or unknown

A retry loop can turn "unknown" into a false "refused": the first attempt times out after it has
committed, and the last one finds no leader. `rpc.RetryTransient` remembers an unknown outcome and
reports it in preference to any later transient refusal.
