# PROFILE is a reader of a running alliance that has consensus views of both tables.
PROFILE ?= alliance/reader
TABLE ?= labs
WHEEL_PLATFORMS ?= linux/amd64 linux/arm64 darwin/amd64 darwin/arm64 windows/amd64

.PHONY: benchmark-first-rows benchmark-loader wheels

benchmark-first-rows: build $(EVAL_PYTHON)
	go test ./client -run '^$$' -bench FirstRows -benchtime 50x -profile $(abspath $(PROFILE)) -table $(TABLE)
	$(EVAL_PYTHON) -m bench.evaluation.first_rows --profile $(PROFILE) --table $(TABLE)

benchmark-loader: build $(EVAL_PYTHON)
	$(EVAL_PYTHON) -m bench.evaluation.loader_speed --profile $(PROFILE) --table labs --max-batches 256
	$(EVAL_PYTHON) -m bench.evaluation.loader_speed --profile $(PROFILE) --table scans

wheels: $(PYTHON)
	for platform in $(WHEEL_PLATFORMS); do \
		GOOS=$${platform%/*} GOARCH=$${platform#*/} $(PYTHON) -m pip wheel --quiet --no-deps --wheel-dir dist ./clients/python || exit; \
	done
