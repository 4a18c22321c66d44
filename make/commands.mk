.PHONY: benchmark-commands benchmark-audit

benchmark-commands: build $(EVAL_PYTHON)
	PYTHONPATH=$(CURDIR)/clients/python/src $(EVAL_PYTHON) -m bench.evaluation.command_speed

benchmark-audit: build
	python3 -m bench.evaluation.audit_speed
