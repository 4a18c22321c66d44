# The packages of the transport layer

## Problem

`rpc` held joins, renewals and key rotations beside calls. `pki` also stored addresses and disk markers. `base/monitor` imported
`transport`, and the coordinator and the site's agent imported rules from `admin`. Three packages had their own idle timeout.

## Decisions

| Moved | To | Why |
|---|---|---|
| A profile's files, their permissions and its lock | `transport/profilestore` | `profile` is the name of a variable in most callers. |
| Invitations, joins, renewals and rotations | `transport/enrollment` | So is `member`, and `membership` exists. |
| Publishing and view problems | `diagnosis` | The leader, the agent and `admin/health` share them. |
| The signed head of the audit trail | `format/trailhead` | The coordinator signs it, and `admin/audit` verifies it. |
| Idle timeouts | `base/idle` | |

Leader discovery stays in `rpc`, against the first plan. Any request may have to replace a retired certificate, which is a call
to the leader, so moving it needs a callback from the lower package. It would also have given nearly every caller a second client type.

## The idle timeout travels in the context

A directory that took over 5 s to arrive failed `site status`, and over 1 s a node's refresh. An earlier fix added a variant of each
call with an idle timeout, but every caller's own `context.WithTimeout` still cut the response off. `idle.WithTimeout` now replaces
that call, and each byte of a successful response restarts every such timeout above it. Refusals restart none, or a caller of a
leaderless exchange would never time out.
