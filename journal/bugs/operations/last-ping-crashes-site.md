# A site could crash when its last stream to a storage node ended

Found by the test suite on a loaded machine. 0.7.0 has it too.

**How it showed.** `integer divide by zero` in `pingSchedule.takePing`.

**Cause.** A stream leaves the schedule before its pinging goroutine ends. If that goroutine ticked in between, during a quiet period and with
no other stream left, the number of rounds was zero.

**Fix.** There is at least one round.

**Test.** `TestPingOfTheLastStreamMayFollowItsRemoval`.
