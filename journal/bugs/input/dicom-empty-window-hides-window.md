# An empty window in a functional group hid the top-level one

**Found by** an independent tester (a model).

**Symptom.** The image was scaled to its own range. 0.5.0 applied the top-level window.

**Cause.** Every attribute of a functional group replaced the top-level one, even an empty one.

**Fix.** Empty attributes are ignored, and so is a window without a center or a positive width.

**Tests.** `TestEmptyFunctionalGroupKeepsTopLevelAttributes`.
