# A stale storage node hides a table of a pinned version

**Found by** an independent tester (a model). Not fixed.

**Symptom.** A removed storage node kept running, and the operator then added a table. A reader with a cache ran `pool versions`,
and `pool show --version N`. In 13 of 240 trials, that exited with 0 and omitted the table, which had a batch in version N.

**Cause.** `Version.ListTables` takes any node's directory, and does not check that the node has the version. Without a cache,
`get-checkpoint` fails at the stale node and demotes it. With one, and a version that the profile has verified, nothing does.
Python's `open_version(profile, N)` uses the same list.

**Possible fix.** Send the version in the request, and let a node without it refuse.

**Test.** `test_stale_node_hides_no_table_of_a_pinned_version`.
