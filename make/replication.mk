.PHONY: simulate simulate-planted-bugs benchmark-replication

SCHEDULE_COUNT ?= 100000
FIRST_SEED ?= 0

# Runs the ledger, Raft and recovery under seeded fault schedules, at about 50 ms of CPU each.
simulate:
	go test ./internal/coordinator/replication/simulation -v -timeout 0 -run TestSchedules -seed $(FIRST_SEED) -schedules $(SCHEDULE_COUNT)

# Shows that the simulation fails when a safeguard is removed.
simulate-planted-bugs:
	go test ./internal/coordinator/replication/simulation -v -timeout 0 -run TestPlantedBugsAreCaught -planted-bugs
	go test ./internal/coordinator/ledger -v -timeout 0 -run TestPlantedSealingBugsAreCaught -planted-bugs
	go test ./internal/coordinator/restore -v -timeout 0 -run TestPlantedBugsAreCaught -planted-bugs

benchmark-replication:
	go test ./internal/coordinator/replication -run '^$$' -timeout 0 -bench Propose -benchtime 3s -count 3
	go test ./internal/coordinator -run '^$$' -timeout 0 -bench Failover -benchtime 10x
	go test ./internal/coordinator/replication -run '^$$' -timeout 0 -bench LargeState -benchtime 1x

# Searches every scenario of the recovery model, which needs 4 GiB of memory.
.PHONY: check-model
check-model:
	go test ./internal/coordinator/recovery/model -v -timeout 0 -all-scenarios
