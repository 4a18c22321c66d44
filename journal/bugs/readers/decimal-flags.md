# A zero-padded integer flag was octal

Found by the independent check of 0.5.0 (a model), in the clients.

**Symptom.** `--version 012` read version 10, and `--rows 0100` drew 64 rows.

**Cause.** pflag parses integers with base 0.

**Fix.** `cli.Execute` drops the leading zeros of every integer flag of every command, also in a `--config` file.

**Test.** `TestZeroPaddedIntegerFlagsAreDecimal`.
