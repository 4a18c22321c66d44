# Bugs by root cause: readers

## The dataset inferred what a loop intended

Training and evaluation make the same calls, so each rule for the position broke another loop.

| Entry | Subject |
|---|---|
| [dataset-position](dataset-position.md) | A dataset's position was lost among its iterators and workers |
| [dataset-resume-regressions](dataset-resume-regressions.md) | A sample minibatch or an evaluation lost a dataset's resume |
| [dataset-checkpoint-steps](dataset-checkpoint-steps.md) | An evaluation moved the checkpoint of a training job |
| [dataset-evaluation-in-loader](dataset-evaluation-in-loader.md) | An evaluation inside a resumed loader was short |
| [plain-loop-resumed-by-iterate-epoch](plain-loop-resumed-by-iterate-epoch.md) | `iterate_epoch` repeats the minibatches of a plain training loop |
| [checkpoint-after-plain-epoch](checkpoint-after-plain-epoch.md) | A checkpoint after a plain loop's epoch repeated that epoch |
| [dataset-before-process-group](dataset-before-process-group.md) | A dataset from before the process group gave every rank the same rows |

## A stale or failing node or cache

A pinned read depended on, or believed, something that was not part of the signed version.

| Entry | Subject |
|---|---|
| [blocked-refit-warning](blocked-refit-warning.md) | A reader went on silently with an outdated model |
| [cache-size-limits](cache-size-limits.md) | Two caches exceeded their limits |
| [cache-trust](cache-trust.md) | A cache could choose a reader's model, batches and recalls |
| [failing-cache](failing-cache.md) | A refused or cut-off cache blocked its readers |
| [later-recall-warnings](later-recall-warnings.md) | Open Python views and signed URLs gave no warning of a later recall |
| [pinned-read-coordinators](pinned-read-coordinators.md) | Two pinned reads needed a coordinator |
| [sharing-pinned-version](sharing-pinned-version.md) | Delta Sharing needed the latest view to read a pinned one |
| [unsigned-later-recall](unsigned-later-recall.md) | An unsigned recall blocked every earlier version |
| [tile-cache-evicted-working-set](tile-cache-evicted-working-set.md) | With 64 members in the tile cache, each kept one tile |
| [stale-node-hides-table](stale-node-hides-table.md) | A stale storage node hides a table of a pinned version |
| [gateway-forgets-versions](gateway-forgets-versions.md) | A gateway can make its profile accept a forked pool |
| [cache-keeps-pages-of-an-earlier-pool](cache-keeps-pages-of-an-earlier-pool.md) | A cache serves the log pages of an earlier pool ID |
| [cache-keeps-a-stale-nodes-page](cache-keeps-a-stale-nodes-page.md) | A cache keeps a page from a storage node that missed a new pool ID |
| [stale-node-recalls](stale-node-recalls.md) | A stale storage node hid a recall |
| [model-deadline-not-unavailable](model-deadline-not-unavailable.md) | A deadline during a model's download is not `ErrUnavailable` |
| [view-coverage-after-recall](view-coverage-after-recall.md) | After a recall, versions served a view below the coverage limit |
| [busy-link-bypasses-cache](busy-link-bypasses-cache.md) | Jobs abandoned a healthy cache on a busy link |
| [slow-node-is-not-hedged](slow-node-is-not-hedged.md) | One slow storage node slows every pull |

## An outside protocol or a flag was read differently

Delta Sharing, HTTP proxies, flags and output directories have rules that the code assumed.

| Entry | Subject |
|---|---|
| [decimal-flags](decimal-flags.md) | A zero-padded integer flag was octal |
| [missing-citations](missing-citations.md) | `pool evaluate` and `pool urls` printed no citation |
| [sharing-names](sharing-names.md) | Delta Sharing returned one column's values for another |
| [evicted-python-session](evicted-python-session.md) | Python reads failed with more than 16 versions in use |
| [tls-gateway-url](tls-gateway-url.md) | The Delta Sharing profile of a TLS gateway named an IP address |
| [empty-site-flag](empty-site-flag.md) | An empty `--site` selected every site |
| [plain-response-truncated](plain-response-truncated.md) | A plain HTTP response lost its end when the connection closed |
| [truncated-listing-behind-http-1-0-proxy](truncated-listing-behind-http-1-0-proxy.md) | Behind an HTTP/1.0 proxy, a truncated Delta Sharing listing can look complete |
| [http-1-0-needs-tmpdir](http-1-0-needs-tmpdir.md) | Behind an HTTP/1.0 proxy, Delta Sharing needs a writable TMPDIR |
| [http-1-0-listings-fill-memory](http-1-0-listings-fill-memory.md) | Behind an HTTP/1.0 proxy, each concurrent listing takes 60 MiB in the gateway |
| [delta-format-not-refused](delta-format-not-refused.md) | Delta Sharing does not refuse a query for the Delta format |
| [tls-proxy-gets-plaintext-urls](tls-proxy-gets-plaintext-urls.md) | Behind a proxy that terminates TLS, Delta Sharing lists plaintext URLs |
| [delta-sharing-before-resume](delta-sharing-before-resume.md) | Delta Sharing cannot read a pinned version before `resume` |
| [pull-directory](pull-directory.md) | A pull's directory held duplicates, or two versions |
| [scan-sample-processors](scan-sample-processors.md) | Scan samples depended on the processor |
| [signed-url-content](signed-url-content.md) | A signed URL served other rows under a new pool ID |

## A selection changed or mixed rows

| Entry | Subject |
|---|---|
| [course-ids-collide](course-ids-collide.md) | A cohort of courses merged patients |
| [meds-pull-fails-on-linked-data-directory](meds-pull-fails-on-linked-data-directory.md) | A MEDS pull failed if `data` was a symbolic link |
| [pull-accepts-other-parquet-files](pull-accepts-other-parquet-files.md) | `pool pull` accepted a tree that held another pull |
| [scan-draws-not-nested](scan-draws-not-nested.md) | A smaller draw of scans shared no row with a larger one |
| [site-name-selects-a-split](site-name-selects-a-split.md) | A site's name selects a Hugging Face split |
| [unknown-table-kind-fails-all-tables](unknown-table-kind-fails-all-tables.md) | A table of an unknown kind fails all tables |
| [unwritable-profile-accepts-rollback](unwritable-profile-accepts-rollback.md) | A client with an unwritable profile accepts a rollback |
