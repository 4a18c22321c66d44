# `cirrus-bench attack` missed its cache at every run

**Found by** a developer of this release (a model), on Adult.

**Cause.** The cache key covers the codes of the input. Since [the fix for ties](integer-ties-round-up.md), a file without patient IDs gets other codes at each read.

**Fix.** The benchmark reads its public data with seeded ties. Sites keep random ones, because with a seed one added patient would change the codes of later ones.
A key from the file's bytes was not built: the cached models would belong to other rows than those of the run.

**Test.** `TestFileWithTiedNumbersKeepsItsCacheKey`.
