.PHONY: evaluate-exchange

evaluate-exchange: build $(EVAL_PYTHON)
	$(EVAL_PYTHON) -m bench.evaluation.exchange_utility --data-directory $(DATA_DIRECTORY)
