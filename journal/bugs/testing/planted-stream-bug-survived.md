# A planted panel bug was no longer caught

**Found by** `make check-panel-bugs`, which caught 13 of 14.

**Cause.** "Stream outlives a suspension" removes the score stream's own authorization. Since 0.6.0 the router also closes the
connections of a suspended member, so `TestSuspensionClosesAnOpenStream` still passed. The planted bug is still a bug: the router
checks every 3 seconds, whereas the stream checks before each batch of assignments.

**Fix.** A new test covers the stream's check alone, and the planted bug is unchanged. A first fix removed both safeguards in the
planted bug. Review reverted it, because the stream's check could then be deleted without a failing test.

**Test.** `TestStreamReauthorizesWithoutTheRouter` in `internal/storage/panels` calls `ServeStream` over an unbuffered pipe, and
counts the frames that follow a suspension.
