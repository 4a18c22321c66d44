# Bugs: screening

| Entry | Subject |
|---|---|
| [calibration-minimum](calibration-minimum.md) | With 2c + 1 calibrations, colluders and one faulty site disabled the checks |
| [calibration-panel-majority](calibration-panel-majority.md) | Colluders and one faulty validator inflated every calibration |
| [score-skips-pool](score-skips-pool.md) | `site score` silently skipped the pool while a table had no view |
| [cancellations-count-as-rejections](cancellations-count-as-rejections.md) | An operator's cancellations slowed an honest site |
| [concurrent-uploads-skip-window](concurrent-uploads-skip-window.md) | Concurrent uploads passed one empty tabular window up to 75 times |
| [failing-score-delay](failing-score-delay.md) | A failing score waited 80 ms, and a crash could forget it |
| [fifth-generator-inherits-window](fifth-generator-inherits-window.md) | A site's fifth generator in a day was blocked for the fourth one's rows |
| [lift-blocks-again](lift-blocks-again.md) | A lift did not unblock a tabular generator |
| [redraw-by-row-swap](redraw-by-row-swap.md) | A rejected batch gets a new panel if two rows are swapped |
| [release-without-quorum](release-without-quorum.md) | A release whose validators had left stayed pending forever |
| [table-bound-covers-structure](table-bound-covers-structure.md) | One publisher exceeded the card's bound 28 times |
| [table-view-weakened-tests](table-view-weakened-tests.md) | Three tests of the table view had been loosened |
| [many-classes-honest-rejections](many-classes-honest-rejections.md) | With many classes, equal hospitals rejected each other's batches |
| [single-class-scan-batch](single-class-scan-batch.md) | A scan batch with one class skipped every label check |
| [honest-scan-generators-marked](honest-scan-generators-marked.md) | Honest scan generators were marked as outliers |
| [scan-view-rare-class-backdoor](scan-view-rare-class-backdoor.md) | One of ten publishers backdoored the scan view |
| [members-starve-each-other](members-starve-each-other.md) | One member could take a shared resource from the others |
| [ceiling-rejects-honest-table](ceiling-rejects-honest-table.md) | Ceilings rejected every honest batch of a table whose columns decide the label |
| [heavily-mislabeled-scan-class](heavily-mislabeled-scan-class.md) | A scan batch passed once a quarter of a class was triggered and mislabeled |
| [swapped-table-classes](swapped-table-classes.md) | Two swapped classes among many passed the table screen |
| [lift-after-recall](lift-after-recall.md) | A lift did nothing once the failed generator was recalled |
| [dicom-empty-window-hides-window](dicom-empty-window-hides-window.md) | An empty window in a functional group hid the top-level one |
| [flipped-labels-common-outcome](flipped-labels-common-outcome.md) | Batches with 15% flipped labels pass the table screen |
| [table-view-publisher-filter](table-view-publisher-filter.md) | Excluding publishers does not lower the table view's worst shift |
| [load-tests-followed-constants](load-tests-followed-constants.md) | Load tests had followed the product's constants |
| [generator-noise-in-a-rare-value](generator-noise-in-a-rare-value.md) | Privacy noise in a rare value gets honest generators rejected |
| [retrained-scan-generators-marked](retrained-scan-generators-marked.md) | Retraining marked honest scan generators as outliers |
| [scan-view-common-class-backdoor](scan-view-common-class-backdoor.md) | Winsorizing made a backdoor of the scan view stronger |
| [scan-view-spreads-one-publishers-pattern](scan-view-spreads-one-publishers-pattern.md) | The shared noise puts one publisher's pattern into all of the scan view |
| [scan-view-noise-couples-trigger-to-class](scan-view-noise-couples-trigger-to-class.md) | The shared noise teaches a model one publisher's trigger |
| [scan-view-broadband-amplification](scan-view-broadband-amplification.md) | The scan view amplifies a broadband pattern more than was stated |
| [scan-view-faint-shift-exceeds-stated-gain](scan-view-faint-shift-exceeds-stated-gain.md) | A faint shift of a common scan class gains more than was stated |
| [scan-view-shift-in-every-band](scan-view-shift-in-every-band.md) | A shift that is coupled within each band gains more than was stated |
| [planted-stream-bug-survived](planted-stream-bug-survived.md) | A planted panel bug was no longer caught |
| [generator-noise-with-two-classes](generator-noise-with-two-classes.md) | Privacy noise gets honest generators with two classes rejected |
| [stalled-panel-keeps-passing-scores](stalled-panel-keeps-passing-scores.md) | A stalled panel is handed over without its passing scores |
| [withdrawn-outlier-supplies-label](withdrawn-outlier-supplies-label.md) | A withdrawn value outside the range supplies the label |
| [corrupt-calibration-blocks-a-removal](corrupt-calibration-blocks-a-removal.md) | A corrupt calibration batch blocks the removal of a dead node |
