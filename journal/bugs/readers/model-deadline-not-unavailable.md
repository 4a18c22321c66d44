# A deadline during a model's download is not `ErrUnavailable`

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** With the storage nodes down, the first `ReadBatch` of a consensus view ended at its deadline with an error that did not match
`client.ErrUnavailable` (3 of 3 runs), although that covers "before the context's deadline". In the published view it matched.

**Cause.** `Renderer.LoadModel` returns a bare `ctx.Err()`, outside `runTransfer`.

**Fix.** `renderRows` and `HasSiteRows` classify that error, at no cost. It still matches `context.DeadlineExceeded`.

**Test.** `TestDeadlineDuringAModelDownloadIsUnavailable`.
