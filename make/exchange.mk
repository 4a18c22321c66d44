.PHONY: evaluate-exchange

evaluate-exchange: build $(EVAL_PYTHON)
	$(EVAL_PYTHON) -m tools.evaluation.exchange_utility --data-directory $(DATA_DIRECTORY)
