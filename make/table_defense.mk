.PHONY: evaluate-table-screening evaluate-table-harm evaluate-table-harm-large evaluate-table-harm-labels benchmark-table-defense

DEFENSE_TABLES ?= diabetes130 sepsis2019_patient brfss2020_heart
DEFENSE_FLAGS = --data-directory $(DATA_DIRECTORY) --work-directory out/table-attacks

evaluate-table-screening: build $(EVAL_PYTHON) ## Rejection rates of honest and poisoned table batches
	for table in $(DEFENSE_TABLES) simulated; do \
		$(EVAL_PYTHON) -m tools.evaluation.table_screening $(DEFENSE_FLAGS) --table $$table --streams || exit; \
	done

evaluate-table-harm: build $(EVAL_PYTHON) ## Attack success and AUC through each view of a poisoned pool
	for table in $(DEFENSE_TABLES); do \
		$(EVAL_PYTHON) -m tools.evaluation.table_harm $(DEFENSE_FLAGS) --table $$table || exit; \
	done

evaluate-table-harm-large: build $(EVAL_PYTHON) ## The same for adaptive poisons, with ten times the training
	for table in $(DEFENSE_TABLES); do \
		$(EVAL_PYTHON) -m tools.evaluation.table_harm $(DEFENSE_FLAGS) --table $$table --large || exit; \
	done

evaluate-table-harm-labels: build $(EVAL_PYTHON) ## Attack success against the consensus label model, with many triggers
	for table in $(DEFENSE_TABLES); do \
		$(EVAL_PYTHON) -m tools.evaluation.table_harm_labels $(DEFENSE_FLAGS) --table $$table || exit; \
	done

benchmark-table-defense: ## One-core speed of table screening and of the consensus view
	go test -p 1 -run '^$$' -bench . -cpu 1 ./internal/screen/table ./internal/consensus/table
