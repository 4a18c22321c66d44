# Load tests had followed the product's constants

**Found by** the independent check of 0.5.0 (a model), in the history of the tests.

| Test | Original | Now |
|---|---|---|
| `TestUploadsAndReadsWaitForAFullWindow` | 32 uploads of one site make the next upload and a read wait. | Restored beside the case of 48 sites. It failed, because one site could have 33. The limit is 32 again. |
| `TestPublisherBoundsItsBatchesAndRefusesTheExcessUnsampled` | 32 batches are in progress at a silent node. | It expects 8. `TestSiteKeeps32PublishesInProgressAtASilentNode` is the original count, as an expected failure. |
| `TestOnlyScoresThatALaterSetRepeatsAreDropped` | A unit test of `dropRepeatedScores` | Not restored: that function is gone. |

The first differs from its original in one way: the upload that waits is the same site's. Another site's no longer has to wait
behind one busy site, which `TestOverloadRefusesBusySitesQuicklyAndKeepsTheGoodput` requires. Its set-up now fails, and does not
block, if the window is smaller.

**Failed attempt.** With a least window of 32 at the site, a new request waits 330 ms after a pause, and
`TestTheBacklogOfAPauseLeavesRoomForNewRequests` exceeds its 100 ms. That limit followed the window's constant too. It and two
counts are now literals. Widening the window only while the exchange is silent would satisfy both tests, but would merely sample
more batches during an outage.

**Cost.** One site has one upload fewer in a node's window.
