# The audit checkpoint missed an edit that kept a part's size and time

Listed among the known bugs of 0.5.0, from the project's own notes.

**Symptom.** `audit verify --checkpoint` passed on an altered part. Its report still came from the authentic bytes.

**Cause.** A verified part was hashed again only if its size or modification time had changed.

**Fix.** Every run hashes every verified part. The inode's change time would not have shown a disk fault.

**Cost.** Each run reads the whole directory once, at the speed of SHA-256. Only new events are parsed and checked.

**Test.** `TestCheckpointDetectsAnEditWithTheOriginalSizeAndTime`.
