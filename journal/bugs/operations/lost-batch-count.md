# Status named ten lost batches, and did not say that there were more

**Found by** the independent check of 0.5.0 (a model), in a browser.

**How it showed.** With 20 batches lost, the dashboard and `alliance status` listed 10.

**Cause.** A node cuts the list to bound its response.

**Fix.** The shortened list ends with the number of the others.

**Test.** `TestShortenedListOfLostBatchesGivesTheirNumber`.
