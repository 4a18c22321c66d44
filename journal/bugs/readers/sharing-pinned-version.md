# Delta Sharing needed the latest view to read a pinned one

Found by the independent check of 0.5.0 (a model), in the clients and their contracts.

**Symptom.** `load_as_pandas(url, version=N)` failed after a later withdrawal, and hung without coordinators. Files had
no expiry, so by its source Spark repeats an unpinned query after 45 minutes, and fails after a refit.

**Cause.** The client first asks for metadata without a version, for which the gateway opened the latest view.

**Fix.** That answer comes from the schema, with the latest version or else the newest verified one. The gateway honors
`?version=`, and lists each file's `expirationTimestamp`. Spark itself was not run.

**Test.** `TestSharedPinnedVersionNeedsNoLaterViewAndNoCoordinator`.
