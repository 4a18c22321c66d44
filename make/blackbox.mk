# The independent check of every promise; see docs/results/verification.md.
BLACKBOX_FLAGS ?=
BLACKBOX_FOCUSED_FLAGS ?=
BLACKBOX_PYTHON = python3
BLACKBOX_COMMAND = $(BLACKBOX_PYTHON) -m tools.blackbox --output "$$(mktemp -d)/blackbox"
BLACKBOX_FOCUSED_TARGETS = verify-delayed-commands verify-node-changes verify-restores verify-open-requests \
	verify-early-faults verify-full-disks verify-new-pool verify-revisions verify-stripes verify-accounting

.PHONY: verify verify-main verify-upgrade $(BLACKBOX_FOCUSED_TARGETS) test-blackbox

verify: verify-main $(BLACKBOX_FOCUSED_TARGETS)

verify-main: build
	$(BLACKBOX_COMMAND) $(BLACKBOX_FLAGS)

# The main scenario, after a rolling upgrade under load from the commit of the previous release.
PREVIOUS_RELEASE ?= 6ed328c7
verify-upgrade: build
	rm -rf $(TOOLS)/previous && mkdir -p $(TOOLS)/previous
	git archive $(PREVIOUS_RELEASE) | tar -x -C $(TOOLS)/previous
	go -C $(TOOLS)/previous build -o cirrus ./cmd/cirrus
	for order in tiers hosts; do \
		$(BLACKBOX_COMMAND) --upgrade-from $(TOOLS)/previous/cirrus --upgrade-order $$order $(BLACKBOX_FLAGS) || exit; \
	done

# In its own mount namespace, any user can mount a tmpfs.
verify-full-disks: BLACKBOX_WRAPPER = unshare --map-root-user --mount

# These need pyarrow and cbor2.
verify-revisions verify-stripes: BLACKBOX_PYTHON = $(PYTHON)
verify-revisions verify-stripes: $(PYTHON)

$(BLACKBOX_FOCUSED_TARGETS): verify-%: build
	$(BLACKBOX_WRAPPER) $(BLACKBOX_COMMAND) --scenario $* --sites 16 --readers 60 $(BLACKBOX_FOCUSED_FLAGS)

test: test-blackbox

test-blackbox: $(PYTHON)
	$(PYTHON) -m pytest --quiet tools/blackbox/tests
