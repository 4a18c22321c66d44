# A running `site publish` ignored `site stop-egress`

**Found by.** The independent check of 0.5.0 (a model), in the site area.

**Symptom.** A command that waited for a verdict kept 3 connections, and opened new ones, for up to 5 minutes.

**Cause.** Its client read the mode only when it was opened.

**Fix.** Every client dials through its [guard](stop-egress-false-success.md), which closes the open connections and
refuses new ones. `site publish` also ends at `site pause`, and names the release ID to repeat. `site join` is canceled
by a guard too.

**Rejected.** Sending the queries through the agent would leave `site status` and `site join` uncovered.

**Test.** `TestStopEgressDisconnectsRunningCommands`.
