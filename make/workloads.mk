FAULT_WORKLOADS ?= budget_race peak_failover disk_faults node_faults
SEEDS ?= 1 2 3 4 5

.PHONY: check-faults check-mutations

# Runs each fault workload with each seed, and stops at the first violation.
check-faults: build
	for workload in $(FAULT_WORKLOADS); do for seed in $(SEEDS); do \
		bin/cirrus-bench run --workload workloads/$$workload.json --seed $$seed --output out/$$workload-$$seed || exit 1; \
	done; done

check-mutations:
	go test ./test/e2e -v -count 1 -timeout 30m -parallel 4 -run TestCheckerReportsPlantedBugs -mutations
