# A delayed copy of an operator command undid a later one

The independent check of 0.5.0 (a model) found this in its ledger, history and recovery areas. An attempt timed out, its retry and
the next command succeeded, and then the first attempt arrived: a lowered cap rose, a suspended site published, a
cancelled invitation was redeemed, and a removed node returned.

**Cause.** A command counted as a repeat only if the state already equaled it.

**Fix.** Every ordered route carries a request ID and the ledger's order revision (`ledger/guard.go`). A command is decided
only at its revision, and each decision ends it. A request ID alone was not enough: it lets a command whose caller gave up,
or whose retry was refused, apply after its successor. For the same reason a refusal, and a command that changes nothing,
end the revision too. The revision includes the restore ID, because a restore lowers the count. Changes of the
coordinators are no ledger commands, so they commit a fence first. Refusals are not stored, because their text would become
replicated state. A caller without the header, such as the program of 0.5.0, is served as before, without protection.

The first attempt now only fetches the revision, so the original reproductions delay a harmless message. The tests hold
back the attempt that can take effect.

**Cost.** One more round trip for each operator command, a log entry for a refused one, and a stored outcome for a
successful one. One process sends one such command at a time.

**Tests.** `TestDelayedCopyOfCompletedRequestHasNoEffect`, `TestAbandonedRequestHasNoEffectAfterItsSuccessor`,
`TestDelayedCopyOfRefusedRequestHasNoEffect`, `TestEveryOperatorRouteIsOrderedOrCannotUndoAnother`,
`TestRestoreEndsTheOrderRevision`.
