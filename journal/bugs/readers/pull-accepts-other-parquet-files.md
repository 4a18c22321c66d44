# `pool pull` accepted a tree that held another pull

**Found by** the independent check of 0.7.0 (a model).

**How it showed.** After a pull in another format or into a subdirectory, a recursive reader counted both pulls' rows.

**Cause.** Only the top level was counted, and a MEDS pull checked and locked only its `data` directory.

**Fix.** Both formats count the whole tree, apart from hidden directories, which readers skip, and lock its root until the metadata is written.

**Test.** `test_pull_refuses_a_tree_with_another_pull`.
