.PHONY: evaluate-scan-harm benchmark-scan-consensus

# Generators and cleanly trained networks. Delete it after a change to the generator or the victims.
SCAN_CACHE_DIRECTORY ?= $(TOOLS)/scan-harm

evaluate-scan-harm: build $(EVAL_PYTHON) ## Backdoor success and accuracy through the scan consensus view
	for dataset in fashion_mnist medical_mnist28 mnist pneumoniamnist $(OPTIONAL_SCAN_DATASETS); do \
		$(EVAL_PYTHON) -m tools.evaluation.scan_harm $$dataset --data-directory $(DATA_DIRECTORY) \
			--cache-directory $(SCAN_CACHE_DIRECTORY) || exit; \
	done

benchmark-scan-consensus: ## One-core speed of fitting and rendering the scan consensus view
	go test -run '^$$' -bench . -benchmem -cpu 1 ./internal/consensus/scan
