# `pool evaluate` and `pool urls` printed no citation

Found by the independent check of 0.5.0 (a model), in the clients.

**Cause.** The evaluation's report had no such field, and `pool urls` wrote it only as JSON.

**Fix.** The report has `citation`. `pool urls` prints it to standard error, since standard output holds only URLs.

**Test.** `TestPoolCommandsGiveExactlyTheirVersion`.
