# Open Python views and signed URLs gave no warning of a later recall

Found by the independent check of 0.5.0 (a model), in the clients and the privacy area.

**Symptom.** A `View` that was open or pickled before a recall returned the rows without `RecallWarning`. The gateway's
log stayed empty for signed URLs.

**Cause.** Only `open_view` and a Delta Sharing listing reported recalls.

**Fix.** A `View` asks again at each `to_arrow` and pass, at its first read after unpickling, and once a minute during
reads. It issues each warning once. A check that fails is logged, and stops no read. The gateway logs recalls whenever
it opens a view, and for a batch that only `--include-recalled` selects.

**Cost.** A check opens the view again. It takes 2 s without a leader, and 10 s without storage nodes.

**Test.** `clients/python/tests/test_recall_warnings.py`.
