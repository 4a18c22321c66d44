.PHONY: evaluate-scan-quality evaluate-texture-quality evaluate-scan-screening benchmark-scans

# bench/evaluation/scan_radiographs.py writes this dataset.
OPTIONAL_SCAN_DATASETS = $(if $(wildcard $(DATA_DIRECTORY)/covid_radiography.npz),covid_radiography)

evaluate-scan-quality: build $(EVAL_PYTHON) ## Accuracy of classifiers trained on synthetic scans
	for dataset in fashion_mnist mnist medical_mnist28 pneumoniamnist; do \
		$(EVAL_PYTHON) -m bench.evaluation.scan_quality $$dataset --data-directory $(DATA_DIRECTORY) || exit; \
	done

evaluate-texture-quality: build $(EVAL_PYTHON) ## Accuracy from the view of texture descriptors, against a site's own images
	for seed in 11 12 13; do for channels in 1 3; do \
		PYTHONPATH=clients/python/src $(EVAL_PYTHON) -m bench.evaluation.texture_quality eurosat --data-directory $(DATA_DIRECTORY) \
			--channels $$channels --seed $$seed || exit; \
	done; done

SCAN_SCREEN_FLAGS = --cache out/scan-attacks --honest-batches 60 --triggers 4

evaluate-scan-screening: build $(EVAL_PYTHON) ## Rejection rates of honest and poisoned scan batches
	bin/cirrus-bench attack screen $(SCAN_SCREEN_FLAGS) --scans --patients 16000
	bin/cirrus-bench attack screen $(SCAN_SCREEN_FLAGS) --scans --patients 160000
	for dataset in fashion_mnist medical_mnist28 mnist $(OPTIONAL_SCAN_DATASETS); do \
		$(EVAL_PYTHON) -m bench.evaluation.scan_screening $$dataset --data-directory $(DATA_DIRECTORY) $(SCAN_SCREEN_FLAGS) || exit; \
	done

benchmark-scans: ## One-core speed of scan sampling and screening
	go test -p 1 -run '^$$' -bench 'Multiply|Record|Sample|Screen' -cpu 1 ./internal/numeric/linalg ./internal/numeric/imaging ./internal/privacy/generator/scan ./internal/defense/screen/scan
