# A revoked key acted through a request that it had opened earlier

The independent check of 0.5.0 (a model) found this in its ledger area. It withheld the last byte of three requests. 20 s after the
revocation, they spent a site's epsilon, published a batch and removed a coordinator.

**Cause.** A request was authorized only when its headers arrived, and the ledger did not know the caller's key.

**Fix.** The router of every server authorizes again at the end of the body, and every 3 s, closing the connection on a
refusal. A member's command carries its key's digest, which the ledger compares when it applies the command. The ledger
also refuses a new release of a site whose key is revoked, or whose manifest has a retired signature.

An earlier fault run saw one answer to a revoked key after 37 s. This bug or a [stalled disk](stalled-disk-suspension.md)
could explain that, but the run was not reproduced.

**Cost.** A timer and a second lookup for each request, and one more signature check for each release of a site that has
replaced its signing key. Neither was measured.

**Tests.** `TestRequestThatWasOpenAtARevocationHasNoEffect`, `TestRevocationWithholdsTheEndOfABody`,
`TestRevocationEndsADownload`, `TestCommandThatFollowsItsKeysRevocationInTheLogIsRefused`,
`TestUploadThatPrecedesARevocationIsNotRegisteredAfterIt`.
