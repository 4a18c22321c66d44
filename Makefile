# Slow evaluations have their own targets, in make/*.mk.
export CGO_ENABLED := 0

GOLANGCI_LINT_VERSION := v2.15.0
TOOLS := $(CURDIR)/.tools
GOLANGCI_LINT ?= $(TOOLS)/golangci-lint
PYTHON ?= $(TOOLS)/venv/bin/python
WEED := $(TOOLS)/seaweedfs/bin/weed
EVAL_PYTHON ?= $(PYTHON)
# The public data sets that the evaluations read; see docs/guide/development.md.
DATA_DIRECTORY ?= data
# Each worker of the Python suite runs its own cluster, so it gets four cores. With 0, pytest runs the tests itself.
PYTEST_WORKER_COUNT ?= $(shell echo $$(($$(nproc) / 4)))

.PHONY: build demo test test-go test-python lint seaweedfs

build:
	go build -trimpath -o bin/ ./cmd/...

demo: build
	bin/cirrus demo

# The two longest suites come first, so that parallel jobs start them at once.
test: test-go test-python lint

# Without SeaweedFS, the tests of backups to S3 are skipped.
test-go:
	CIRRUS_WEED=$(or $(CIRRUS_WEED),$(wildcard $(WEED))) go test -timeout 60m ./...

# PyTorch's threads spin for each other, which takes minutes beside the other suites.
# Modules keep their order, because they share a cluster. Beyond six workers, the longest module sets the time.
test-python: $(PYTHON)
	$(MAKE) build
	OMP_NUM_THREADS=1 $(PYTHON) -m pytest --quiet clients/python \
		--numprocesses $(PYTEST_WORKER_COUNT) --maxprocesses 6 --dist loadfile --no-loadscope-reorder

lint: $(GOLANGCI_LINT) $(PYTHON)
	test -z "$$(gofmt -l bench client cmd internal test tools | tee /dev/stderr)"
	$(GOLANGCI_LINT) run ./...
	$(PYTHON) -m ruff check .
	$(PYTHON) -m ruff format --check .
	$(PYTHON) -m mypy

seaweedfs: $(WEED)

$(WEED):
	micromamba create --yes --quiet --prefix $(TOOLS)/seaweedfs --override-channels --channel conda-forge seaweedfs=4.18

$(TOOLS)/golangci-lint:
	GOBIN=$(TOOLS) go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(GOLANGCI_LINT_VERSION)

$(TOOLS)/venv/bin/python: | $(TOOLS)/venv/installed ;

$(TOOLS)/venv/installed: tools/requirements.txt
	python3 -m venv $(TOOLS)/venv
	$(TOOLS)/venv/bin/pip install --quiet --requirement $<
	touch $@

include $(wildcard make/*.mk)
