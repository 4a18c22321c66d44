# Delta Sharing cannot read a pinned version before `resume`

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** While a restored exchange waited for `resume`, `delta_sharing.load_as_pandas` with a version failed with
`not_ready`. `pool pull` read that version, and so did Delta Sharing while the coordinators were stopped. The recovery guide
says that pinned versions can be read.

**Cause.** The client first asks for metadata without a version. `FindNewestNumber` falls back to the profile's version only
after `ErrUnavailable`, but a restored leader answers `get-latest` with `not_ready`.

**Fix.** It falls back after `not_ready` too.

**Test.** `TestDeltaSharingReadsAPinnedVersionBeforeResume`.
