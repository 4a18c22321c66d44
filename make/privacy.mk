.PHONY: audit-privacy audit-accounting

# Replay and membership audits of both generators and both references.
audit-privacy:
	go test -v -count=1 -timeout=2h ./test/privacyaudit -trials=2000

# Recomputes the privacy loss of a grid of fits, and of sequences of fits, with OpenDP.
audit-accounting: $(EVAL_PYTHON)
	mkdir -p out
	go run ./test/privacyaudit/noiselog > out/noise.jsonl
	$(EVAL_PYTHON) -m bench.evaluation.privacy_accounting < out/noise.jsonl
