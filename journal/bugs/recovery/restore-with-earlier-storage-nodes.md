# A restore demanded a new pool ID from intact storage nodes of 0.5.0

**Found by** a developer (a model), while testing a tester's lead that empty nodes of 0.5.0 count as intact.

**Symptom.** With storage nodes of 0.5.0, `resume` refused, because `get-catalog-tree` answered with status 404.

**Cause.** The fallbacks for earlier releases expected the code `not_found`, but the answer to an unknown route has no
code. The lead's fallback was unreachable for the same reason.

**Fix.** The client marks that answer as `rpc.ErrUnknownRoute`. An intact disk is recognized by `get-catalog-changes`,
which every release serves.

**Cost.** None.

**Test.** `TestRestoreTellsAnIntactStorageNodeOfRelease050FromAnEmptyOne`.
