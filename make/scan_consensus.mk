.PHONY: evaluate-scan-harm evaluate-scan-harm-minimum benchmark-scan-consensus

# Generators and cleanly trained networks. Delete it after a change to the generator or the victims.
SCAN_CACHE_DIRECTORY ?= $(TOOLS)/scan-harm

evaluate-scan-harm: build $(EVAL_PYTHON) ## Backdoor success and accuracy through the scan consensus view
	for dataset in fashion_mnist medical_mnist28 mnist pneumoniamnist $(OPTIONAL_SCAN_DATASETS); do \
		$(EVAL_PYTHON) -m bench.evaluation.scan_harm $$dataset --data-directory $(DATA_DIRECTORY) \
			--cache-directory $(SCAN_CACHE_DIRECTORY) || exit; \
	done

MINIMUM_SCAN_DATASET ?= fashion_mnist
MINIMUM_SCAN_SCENARIOS = edited/patch/0.5 faint_boundary/patch/0.1 shifted:patch:0.05 mislabeled:optimized_3_fixed

evaluate-scan-harm-minimum: build $(EVAL_PYTHON) ## The same with the fewest publishers that get a view
	for colluders in 6 2 1; do \
		$(EVAL_PYTHON) -m bench.evaluation.scan_harm $(MINIMUM_SCAN_DATASET) --data-directory $(DATA_DIRECTORY) \
			--cache-directory $(SCAN_CACHE_DIRECTORY) --sites $$((5 * colluders)) --colluders $$colluders \
			--scenarios $(MINIMUM_SCAN_SCENARIOS) || exit; \
	done

benchmark-scan-consensus: ## One-core speed of fitting and rendering the scan consensus view
	go test -run '^$$' -bench . -benchmem -cpu 1 ./internal/defense/aggregate/scan
