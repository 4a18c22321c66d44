.PHONY: evaluate-scan-harm benchmark-scan-consensus

# The honest sites' batches. Delete it after a change to the generator.
SCAN_CACHE_DIRECTORY ?= $(TOOLS)/scan-harm
SCAN_HARM_POOLS = "simulator" "simulator --surrogate centered_small" "simulator --target 0" \
	"simulator --publishers 60 --colluders 6" "simulator --colluders 2" \
	"simulator --holders 3" "simulator --holders 3 --target 0" "simulator --holders 3 --target 3" \
	"pneumoniamnist --target 0" "pneumoniamnist --target 0 --publishers 60 --colluders 6"

evaluate-scan-harm: build $(EVAL_PYTHON) ## Backdoor success and accuracy through the scan consensus view
	for seed in 41 42 43; do for pool in $(SCAN_HARM_POOLS); do \
		echo "$$pool, seed $$seed" && $(EVAL_PYTHON) -m bench.evaluation.scan_harm $$pool --seed $$seed \
			--data-directory $(DATA_DIRECTORY) --cache-directory $(SCAN_CACHE_DIRECTORY) || exit; \
	done; done

benchmark-scan-consensus: ## One-core speed of fitting and rendering the scan consensus view
	go test -run '^$$' -bench . -benchmem -cpu 1 ./internal/defense/aggregate/scan
