# A scan schema just under 1 MiB got no answer

**Found by** an independent tester of the core (a model).

**How it showed.** `add-table` retried for 30 s, and ended with `EOF`.

**Cause.** The leader adds the default encoding to the document, and parsed the result with `MustParse`, which panicked.

**Fix.** It first checks the size of the document as it will be registered. That also refuses a YAML schema whose JSON is
too large for the sites to parse.

**Test.** `TestScanSchemaWithoutRoomForItsEncodingIsRefused`.
