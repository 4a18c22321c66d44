# Delta Sharing does not refuse a query for the Delta format

**Found by** an independent tester (a model).

**Symptom.** `load_as_pandas(url, use_delta_format=True)` of `delta-sharing` 1.4.2 raised `IndexError: pop from empty list` in
four reads of four. It succeeded with the default and with `False`. The client reference does not list this limit.

**Cause.** The gateway ignores the header `delta-sharing-capabilities`. It answers in the Parquet format, with status 200, to
a client that accepts only `responseformat=delta`.

**Fix.** `parseQuery` refuses such a query, and names the option.

**Test.** `TestQueryForOnlyTheDeltaFormatIsRefused`.
