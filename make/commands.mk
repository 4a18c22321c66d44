.PHONY: benchmark-commands

benchmark-commands: build $(EVAL_PYTHON)
	PYTHONPATH=$(CURDIR)/clients/python/src $(EVAL_PYTHON) -m tools.evaluation.command_speed
