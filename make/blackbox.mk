# The independent check of every promise; see docs/results/verification.md.
BLACKBOX_FLAGS ?=

.PHONY: verify test-blackbox

verify: build
	python3 -m tools.blackbox --output "$$(mktemp -d)/blackbox" $(BLACKBOX_FLAGS)

test: test-blackbox

test-blackbox: $(PYTHON)
	$(PYTHON) -m pytest --quiet tools/blackbox/tests
