# PROFILE is a reader of a running alliance that has consensus views of both tables.
PROFILE ?= alliance/reader

.PHONY: benchmark-loader

benchmark-loader: build $(EVAL_PYTHON)
	$(EVAL_PYTHON) -m tools.evaluation.loader_speed --profile $(PROFILE) --table labs
	$(EVAL_PYTHON) -m tools.evaluation.loader_speed --profile $(PROFILE) --table scans
