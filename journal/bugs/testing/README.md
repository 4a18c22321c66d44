# Bugs by root cause: tests

## A test or checker that could not fail, or raced

The fault was in a test, a checker or the local cluster, not in the product.

| Entry | Subject |
|---|---|
| [loosened-and-unseeded-tests](loosened-and-unseeded-tests.md) | Tests that were loosened, or failed now and then |
| [table-view-weakened-tests](table-view-weakened-tests.md) | Three tests of the table view had been loosened |
| [load-tests-followed-constants](load-tests-followed-constants.md) | Load tests had followed the product's constants |
| [planted-stream-bug-survived](planted-stream-bug-survived.md) | A planted panel bug was no longer caught |
| [forgery-test-failed-once](forgery-test-failed-once.md) | The test of a forging cache failed on a starved machine |
| [cluster-in-a-linked-working-directory](cluster-in-a-linked-working-directory.md) | `cluster down` in a linked working directory stops another cluster |
| [checker-missed-fault-kinds](checker-missed-fault-kinds.md) | `make verify` passed while the known bugs of 0.5.0 existed |
| [cluster-up-after-a-kill](cluster-up-after-a-kill.md) | `cluster up` fails right after a kill |
| [cluster-up-during-a-handover](cluster-up-during-a-handover.md) | `cluster up` right after `SIGTERM` leaves the old leader stopped |
| [sealed-release-test-raced-a-restart](sealed-release-test-raced-a-restart.md) | A test asked a storage node too soon after a coordinator's restart |
| [backup-test-searches-compressed-bytes](backup-test-searches-compressed-bytes.md) | A test searches a compressed backup for keys |
| [local-clusters-share-a-port](local-clusters-share-a-port.md) | Two local clusters choose the same port |
| [seeded-programs](seeded-programs.md) | The suite depended on the luck of about 100 generators |
| [storage-tests-assume-settled-layouts](storage-tests-assume-settled-layouts.md) | Two storage tests assumed that the layouts had settled |
| [chance-rejection-of-a-named-release](chance-rejection-of-a-named-release.md) | Three tests failed CI by chance or by a redraw |
