# A stale storage node hides a table of a pinned version

**Found by** an independent tester (a model).

**Symptom.** A removed storage node kept running, and the operator then added a table. A reader with a cache ran `pool versions`,
and `pool show --version N`. In 13 of 240 trials, that exited with 0 and omitted the table, which had a batch in version N.

**Cause.** `Version.ListTables` takes any node's directory, and does not check that the node has the version. Without a cache,
`get-checkpoint` fails at the stale node and demotes it. With one, and a version that the profile has verified, nothing does.
Python's `open_version(profile, N)` uses the same list.

**Fix.** The request carries `min_version`. A node refuses if it lacks that version. Its directory is copied apart from its log
and can be older, so the node also refreshes one that lacks a table of the version, or refuses. A node of 0.5.0 ignores the
field, so the client first sends the same node an empty `get-entries` for the version. Such a node can still omit a table if
only its directory is behind.

**The same mistake elsewhere.** Python's `open_version(profile)` listed the tables before its wait for the models, and so omitted
one that was added during the wait. It now lists them again for the pinned version. The other calls of a pinned read name their version.

**Cost.** One more round trip with a version number, and two in Python without one.

**Tests.** `test_stale_node_hides_no_table_of_a_pinned_version`, `TestVersionListsItsTablesAtANodeThatHasIt`,
`TestNodeRefusesADirectoryThatLacksATableOfTheVersion`, `TestLatestVersionInPythonHasATableThatWasAddedWhileItOpened`.
