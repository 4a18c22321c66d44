# Bugs by root cause: screening

## The scan view filtered publishers by heuristics

Each filter of suspicious publishers left another pattern through, or removed an honest site.

| Entry | Subject |
|---|---|
| [honest-scan-generators-marked](honest-scan-generators-marked.md) | Honest scan generators were marked as outliers |
| [scan-view-rare-class-backdoor](scan-view-rare-class-backdoor.md) | One of ten publishers backdoored the scan view |
| [retrained-scan-generators-marked](retrained-scan-generators-marked.md) | Retraining marked honest scan generators as outliers |
| [scan-view-common-class-backdoor](scan-view-common-class-backdoor.md) | Winsorizing made a backdoor of the scan view stronger |
| [scan-view-spreads-one-publishers-pattern](scan-view-spreads-one-publishers-pattern.md) | The shared noise puts one publisher's pattern into all of the scan view |
| [scan-view-noise-couples-trigger-to-class](scan-view-noise-couples-trigger-to-class.md) | The shared noise teaches a model one publisher's trigger |
| [scan-view-broadband-amplification](scan-view-broadband-amplification.md) | The scan view amplifies a broadband pattern more than was stated |
| [scan-view-faint-shift-exceeds-stated-gain](scan-view-faint-shift-exceeds-stated-gain.md) | A faint shift of a common scan class gains more than was stated |
| [scan-view-shift-in-every-band](scan-view-shift-in-every-band.md) | A shift that is coupled within each band gains more than was stated |
| [withdrawn-outlier-supplies-label](withdrawn-outlier-supplies-label.md) | A withdrawn value outside the range supplies the label |

## Colluders reached a calibration or a panel

An order statistic or a redraw tolerated one wrong site too few.

| Entry | Subject |
|---|---|
| [calibration-minimum](calibration-minimum.md) | With 2c + 1 calibrations, colluders and one faulty site disabled the checks |
| [calibration-panel-majority](calibration-panel-majority.md) | Colluders and one faulty validator inflated every calibration |
| [score-skips-pool](score-skips-pool.md) | `site score` silently skipped the pool while a table had no view |
| [cancellations-count-as-rejections](cancellations-count-as-rejections.md) | An operator's cancellations slowed an honest site |
| [failing-score-delay](failing-score-delay.md) | A failing score waited 80 ms, and a crash could forget it |
| [redraw-by-row-swap](redraw-by-row-swap.md) | A rejected batch gets a new panel if two rows are swapped |
| [release-without-quorum](release-without-quorum.md) | A release whose validators had left stayed pending forever |
| [ceiling-rejects-honest-table](ceiling-rejects-honest-table.md) | Ceilings rejected every honest batch of a table whose columns decide the label |
| [stalled-panel-keeps-passing-scores](stalled-panel-keeps-passing-scores.md) | A stalled panel is handed over without its passing scores |
| [many-generators-hide-deviation](many-generators-hide-deviation.md) | A site with six generators hid its deviation |
| [recalled-generator-slows-site](recalled-generator-slows-site.md) | The recall of a generator rate-limited the site's next one |
| [site-without-column-erases-strata](site-without-column-erases-strata.md) | One site without a column erased the strata |
| [stratum-shares-are-rescaled](stratum-shares-are-rescaled.md) | One dishonest site gave a fifth of the view one age |
| [validator-frames-storage-node](validator-frames-storage-node.md) | One validator made the audit report blame a correct storage node |
| [omitted-class-floor-was-marginal](omitted-class-floor-was-marginal.md) | A new assertion on mislabeled scans failed in three runs of ten |
| [range-backdoor-passes](range-backdoor-passes.md) | Panels accepted two thirds of the workloads' range backdoor |
| [open-revision-closes](open-revision-closes.md) | One new site closed an open revision |
| [silent-site-keeps-revision-closed](silent-site-keeps-revision-closed.md) | One silent site of ten kept a revision closed |

## A window is state on one node

Inspection windows raced with uploads, lifts and new generators.

| Entry | Subject |
|---|---|
| [concurrent-uploads-skip-window](concurrent-uploads-skip-window.md) | Concurrent uploads passed one empty tabular window up to 75 times |
| [fifth-generator-inherits-window](fifth-generator-inherits-window.md) | A site's fifth generator in a day was blocked for the fourth one's rows |
| [lift-blocks-again](lift-blocks-again.md) | A lift did not unblock a tabular generator |
| [lift-after-recall](lift-after-recall.md) | A lift did nothing once the failed generator was recalled |
| [lift-missed-by-paused-node](lift-missed-by-paused-node.md) | A storage node that missed a lift blocked the generator again |

## Poison and honest variation overlap

A check passed poison or rejected honest noise, or a stated bound missed a case.

| Entry | Subject |
|---|---|
| [table-bound-covers-structure](table-bound-covers-structure.md) | One publisher exceeded the card's bound 28 times |
| [many-classes-honest-rejections](many-classes-honest-rejections.md) | With many classes, equal hospitals rejected each other's batches |
| [single-class-scan-batch](single-class-scan-batch.md) | A scan batch with one class skipped every label check |
| [heavily-mislabeled-scan-class](heavily-mislabeled-scan-class.md) | A scan batch passed once a quarter of a class was triggered and mislabeled |
| [swapped-table-classes](swapped-table-classes.md) | Two swapped classes among many passed the table screen |
| [flipped-labels-common-outcome](flipped-labels-common-outcome.md) | Batches with 15% flipped labels pass the table screen |
| [table-view-publisher-filter](table-view-publisher-filter.md) | Excluding publishers does not lower the table view's worst shift |
| [generator-noise-in-a-rare-value](generator-noise-in-a-rare-value.md) | Privacy noise in a rare value gets honest generators rejected |
| [generator-noise-with-two-classes](generator-noise-with-two-classes.md) | Privacy noise gets honest generators with two classes rejected |
| [honest-batches-rejected](honest-batches-rejected.md) | The tabular screen rejects honest batches |
| [risk-group-labels-set](risk-group-labels-set.md) | The tabular screen accepted a risk group whose labels were all set |
