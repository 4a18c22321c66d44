# Serving DuckDB, Polars and browsers

## Problem

Query engines, Delta Sharing clients and browsers present no client certificate, and the alliance's
private authority is unknown to them. The prototype put a listener without mutual TLS on the storage
nodes, and its users had to set two environment variables to avoid a misleading error.

## Options

| Option | For | Against |
|---|---|---|
| Signed URLs on storage nodes | No extra process | An unauthenticated listener on every node. A URL names one node, so a long query fails with it. Nothing verifies the log or the digests. |
| **A gateway run by the researcher** | Reuses the Go client's verification and failover. Plain HTTP on loopback needs no certificate setup. | One more process and one more copy |

The dashboard is a separate command for the same reasons. It also keeps working, and says so, when no
coordinator leads. Only these were built.

## Surprises

- Delta Sharing wants each file's size in the listing. A consensus table file's size depends on its
  missing cells, so the gateway asks a storage node to render each one. URL lists need no sizes.
- `delta-sharing` 1.4.2 holds pandas below 3 and pyarrow below 24 in the test environment.
