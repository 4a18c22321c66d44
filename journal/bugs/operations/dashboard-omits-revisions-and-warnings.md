# The dashboard omitted revisions and warnings, and drew stale figures as current

Found by the independent check of 0.7.0 (a model).

**How it showed.**

- A table with an open revision looked like one without.
- Only some functions' warnings appeared, although `status` printed all.
- Without a leader, storage nodes were shown as current.
- A site's counts included recalled batches, and a recalled generator had no mark.
- A chart drew a line through a time without samples.
- The banner for stale figures scrolled out of view, and wide tables were cut off.

**Cause.** The page was built from a subset of the report that `status` prints, and
its chart treated samples as evenly spaced.

**Fix.** The page renders revisions and every function's warnings. A storage node
without a leader is "at the latest version, without a leader". Counts omit recalled
batches, a chart breaks at a gap, and the banner is sticky.

**Tests.** `TestPageShowsRevisionsWarningsGapsAndRecalledGenerators` checks the HTML, and
`test_dashboard.py` checks the layout in a browser. Both were written with the fix, and
were not run before it.
