# An unsigned recall blocked every earlier version

Found by the independent check of 0.5.0 (a model), in the clients.

**Symptom.** After a key rotation, the coordinators stopped within 20 ms of a recall. No pinned version was readable.

**Cause.** The client verified each later recall against a checkpoint, which only a coordinator could sign.

**Fix.** If none arrives in 2 s, it takes those entries from a storage node without a proof. They change no row of the
version, and only cause warnings.

**Test.** `TestUnsignedLaterRecallWarnsAndBlocksNoPinnedVersion`.
