# Training omitted Parquet parts that it took for copies

**Found by** an independent tester (a model).

**Symptom.** `000000_0_copy_1.gz` beside `000000_0.gz` was `unread_file`, and `site train` spent its budget without that
part.

**Cause.** A generated name could have no codec, and only `site check` acted on `unread_file`.

**Fix.** Generated names may end with a codec. `site train` refuses an input with `unread_file`, unless it has
`--accept-issues`.

**Cost.** A true copy must be moved away before training. The refusal has no noise, so it reveals that such a file name
exists.

**Tests.** `TestGeneratedPartNameMayEndWithACodec`, `TestTrainRefusesADirectoryWithAnUnreadFile`.
