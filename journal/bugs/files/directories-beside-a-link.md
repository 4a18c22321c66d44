# `cluster`, `audit` and the Go client use another directory for `..` after a link

**Found by** a developer (a model), in a review of every path after [join-beside-a-linked-mapping](join-beside-a-linked-mapping.md).

**Symptom.** `current` was linked to `disk/day`. After `cd current`, `cluster up --dir ../alliance` created `alliance` instead of `disk/alliance`.
`audit verify current/../trail` listed the parts of `disk/trail`, and looked for them in `trail`. The code had the same mistake for `--confirm-with`,
the directories of `client.Open` and `client.WithDiskCache`, and `--cache` and `--pool` of `cirrus-bench`.
The Python client uses `Path.resolve`, which is correct.

**Cause.** `localcluster.Open` uses `filepath.Abs`, which takes the working directory from `$PWD`. The other paths reach `filepath.Join`,
which removes `current/..` lexically.

**Fix.** All of them go through `filepaths.ResolveParents`, and `localcluster.Open` uses `filepaths.MakeAbsolute`.

**Cost.** A cluster that an earlier release created beside the link needs its own path in `--dir`.

**Test.** `TestClusterDirectoryIgnoresALinkToTheWorkingDirectory`, `TestResolveParentsFollowsTheKernel`. The second covers the shared functions;
no test covers their calls in `audit`, the Go client and `cirrus-bench`.
