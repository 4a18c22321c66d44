.PHONY: benchmark-commands

benchmark-commands: build $(EVAL_PYTHON)
	PYTHONPATH=$(CURDIR)/clients/python/src $(EVAL_PYTHON) -m bench.evaluation.command_speed
