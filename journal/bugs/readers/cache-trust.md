# A cache could choose a reader's model, batches and recalls

Found by a model that read the code of 0.5.0. A test with a cache that edits its answers reproduced it.

**Symptom.** The reader took an earlier model, one batch of six and no recalls, with no verification error.

**Cause.** Every call went to the cache first, although a member runs it, and most answers have no proof.

**Fix.** A client asks its cache only for checkpoints, entries and files, which it verifies. Storage nodes answer the
rest: the latest version, descriptions, positions, schemas and views of an unknown model format.

**Rejected.** A proof that an entry is the last model needs an authenticated index, which is a new stored format.

**Cost.** A reader with a cache must reach a storage node, and its small calls cross the hospital's link.

**Test.** `TestCacheCannotChooseTheModelTheBatchesOrTheRecalls`.
