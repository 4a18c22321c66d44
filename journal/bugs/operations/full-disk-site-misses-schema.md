# A site whose disk was full during `alter-table` never got the revision

**Found by** the independent check of 0.7.0 (a model).

**How it showed.** 75 s after its disk was freed, the site still refused `--accept-revision 2`.

**Cause.** Schemas were saved once for each revision of the directory, and a failure was only logged.

**Fix.** The last directory is saved again every 5 s until that succeeds.

**Test.** `TestSchemasAreSavedOnceTheDiskTakesThem`.
