# `pool` commands and clients with a site's profile ignored `site stop-egress`

**Found by** an independent tester (a model).

**Symptom.** `pool versions --profile SITE` connected after `site stop-egress`, whose help allows no new connection.

**Cause.** Only `exchangeclient` started a [guard](stop-egress-false-success.md). The `pool` and `alliance` commands, the
gateway, and the Go and Python clients open a profile without it.

**Fix.** The dialer of package `rpc` guards each connection of a site's profile, unless the caller has its own guard. The
mode and the guard moved to package `egress` for that. A refused call fails with `forbidden`, and an open client connects
again after `site resume`. `site pause` does not stop reading.

**Cost.** Each such connection holds a lock file open, and reads the mode every 250 ms. If a read-only profile lacks the
lock file, its connections close at the next read of the mode, and `site stop-egress` does not wait for them.

**Test.** `TestPoolCommandsObeyStoppedEgress`, `TestSiteDialerFollowsTheMode`.
