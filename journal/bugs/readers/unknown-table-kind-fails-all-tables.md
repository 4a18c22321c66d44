# A table of an unknown kind fails all tables

**Found by** the independent check of 0.7.0 (a model).

**Symptom.** Once the exchange had a table that a reader could not parse, Python's `open_version` and `pool show` failed for every table.

**Cause.** Both parse every table's schema, and returned the first error.

**Fix.** A schema or revision that does not parse gives `ErrUnsupportedSchema`. Both omit such a table unless it is asked for by name,
and `open_version` does not wait for the model of a table that it cannot parse. `pool show` warns. The gateway and the dashboard
already handle each table by itself. Readers of earlier releases still fail.

**Tests.** `TestVersionOpensDespiteATableOfAnUnknownKind`, `TestShowOmitsOnlyTheTablesOfAnUnsupportedSchema`.
