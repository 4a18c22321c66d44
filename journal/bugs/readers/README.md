# Bugs: readers

| Entry | Subject |
|---|---|
| [idle-connections](idle-connections.md) | One reader's idle connections crashed a majority of the coordinators |
| [blocked-refit-warning](blocked-refit-warning.md) | A reader went on silently with an outdated model |
| [cache-size-limits](cache-size-limits.md) | Two caches exceeded their limits |
| [cache-trust](cache-trust.md) | A cache could choose a reader's model, batches and recalls |
| [dataset-position](dataset-position.md) | A dataset's position was lost among its iterators and workers |
| [decimal-flags](decimal-flags.md) | A zero-padded integer flag was octal |
| [failing-cache](failing-cache.md) | A refused or cut-off cache blocked its readers |
| [later-recall-warnings](later-recall-warnings.md) | Open Python views and signed URLs gave no warning of a later recall |
| [missing-citations](missing-citations.md) | `pool evaluate` and `pool urls` printed no citation |
| [pinned-read-coordinators](pinned-read-coordinators.md) | Two pinned reads needed a coordinator |
| [sharing-names](sharing-names.md) | Delta Sharing returned one column's values for another |
| [sharing-pinned-version](sharing-pinned-version.md) | Delta Sharing needed the latest view to read a pinned one |
| [unsigned-later-recall](unsigned-later-recall.md) | An unsigned recall blocked every earlier version |
| [evicted-python-session](evicted-python-session.md) | Python reads failed with more than 16 versions in use |
| [tls-gateway-url](tls-gateway-url.md) | The Delta Sharing profile of a TLS gateway named an IP address |
| [empty-site-flag](empty-site-flag.md) | An empty `--site` selected every site |
| [handler-panic-log](handler-panic-log.md) | A request handler's panic left no trace in the log |
| [dataset-resume-regressions](dataset-resume-regressions.md) | A sample minibatch or an evaluation lost a dataset's resume |
| [forgery-test-failed-once](forgery-test-failed-once.md) | The test of a forging cache failed on a starved machine |
| [handshake-collapse](handshake-collapse.md) | A starved server completed no call after a pause |
| [dataset-checkpoint-steps](dataset-checkpoint-steps.md) | An evaluation moved the checkpoint of a training job |
| [dataset-evaluation-in-loader](dataset-evaluation-in-loader.md) | An evaluation inside a resumed loader was short |
| [tile-cache-evicted-working-set](tile-cache-evicted-working-set.md) | With 64 members in the tile cache, each kept one tile |
| [pull-fails-on-a-slow-link](pull-fails-on-a-slow-link.md) | A pull over a slow link fails without a file |
| [cache-discards-slow-downloads](cache-discards-slow-downloads.md) | A cache discards downloads that take over a minute |
| [stale-node-hides-table](stale-node-hides-table.md) | A stale storage node hides a table of a pinned version |
| [truncated-listing-behind-http-1-0-proxy](truncated-listing-behind-http-1-0-proxy.md) | Behind an HTTP/1.0 proxy, a truncated Delta Sharing listing can look complete |
| [download-limit-never-recovers](download-limit-never-recovers.md) | The download limit never recovers if each connection is slow |
| [http-1-0-needs-tmpdir](http-1-0-needs-tmpdir.md) | Behind an HTTP/1.0 proxy, Delta Sharing needs a writable TMPDIR |
| [http-1-0-listings-fill-memory](http-1-0-listings-fill-memory.md) | Behind an HTTP/1.0 proxy, each concurrent listing takes 60 MiB in the gateway |
| [delta-format-not-refused](delta-format-not-refused.md) | Delta Sharing does not refuse a query for the Delta format |
| [gateway-ends-slow-downloads](gateway-ends-slow-downloads.md) | The gateway ends every file download after two minutes |
| [gateway-forgets-versions](gateway-forgets-versions.md) | A gateway can make its profile accept a forked pool |
| [tls-proxy-gets-plaintext-urls](tls-proxy-gets-plaintext-urls.md) | Behind a proxy that terminates TLS, Delta Sharing lists plaintext URLs |
| [shared-profile-blocks-pinned-reads](shared-profile-blocks-pinned-reads.md) | Another process with its profile makes a gateway's pinned version unreadable |
| [stalled-profile-hangs-readers](stalled-profile-hangs-readers.md) | A stalled disk under a reader's profile hangs its pinned reads |
| [stall-loses-saved-checkpoint](stall-loses-saved-checkpoint.md) | After a stall of its profile, a gateway's clean exit does not save its newest version |
| [stalled-profile-hangs-save-state](stalled-profile-hangs-save-state.md) | A stalled profile hangs Python's `open_version` and the exit of `pool pull` |
| [cache-keeps-pages-of-an-earlier-pool](cache-keeps-pages-of-an-earlier-pool.md) | A cache serves the log pages of an earlier pool ID |
| [delta-sharing-before-resume](delta-sharing-before-resume.md) | Delta Sharing cannot read a pinned version before `resume` |
| [cache-keeps-a-stale-nodes-page](cache-keeps-a-stale-nodes-page.md) | A cache keeps a page from a storage node that missed a new pool ID |
| [failed-read-lowers-checkpoint](failed-read-lowers-checkpoint.md) | A gateway that cannot read the state file lowers its profile's saved version |
| [pull-beside-a-linked-directory](pull-beside-a-linked-directory.md) | `pool pull` writes into another directory if `--output` has `..` after a link |
| [root-creates-gateway-token](root-creates-gateway-token.md) | After root's `pool urls`, the profile's owner cannot start the gateway |
| [directories-beside-a-link](directories-beside-a-link.md) | `cluster`, `audit` and the Go client use another directory for `..` after a link |
