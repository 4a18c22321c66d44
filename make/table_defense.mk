.PHONY: evaluate-table-screening evaluate-table-harm evaluate-table-harm-large evaluate-table-harm-labels evaluate-table-harm-targets benchmark-table-defense

DEFENSE_TABLES ?= diabetes130 sepsis2019_patient brfss2020_heart
DEFENSE_FLAGS = --data-directory $(DATA_DIRECTORY) --work-directory out/table-attacks
# Streams that are long enough to fill a window show what it adds to single batches.
WINDOW_FLAGS = --attacks '^few_rows/' --honest-batches 0 --poisoned-batches 30 --triggers 1

evaluate-table-screening: build $(EVAL_PYTHON) ## Rejection rates of honest and poisoned table batches
	for table in $(DEFENSE_TABLES) simulated; do \
		$(EVAL_PYTHON) -m bench.evaluation.table_screening $(DEFENSE_FLAGS) --table $$table && \
		$(EVAL_PYTHON) -m bench.evaluation.table_screening $(DEFENSE_FLAGS) --table $$table $(WINDOW_FLAGS) || exit; \
	done

evaluate-table-harm: build $(EVAL_PYTHON) ## Attack success and AUC through each view of a poisoned pool
	for table in $(DEFENSE_TABLES); do \
		$(EVAL_PYTHON) -m bench.evaluation.table_harm $(DEFENSE_FLAGS) --table $$table || exit; \
	done

evaluate-table-harm-large: build $(EVAL_PYTHON) ## The same for adaptive poisons, with ten times the training
	for table in $(DEFENSE_TABLES); do \
		$(EVAL_PYTHON) -m bench.evaluation.table_harm $(DEFENSE_FLAGS) --table $$table --large || exit; \
	done

evaluate-table-harm-labels: build $(EVAL_PYTHON) ## Calibrated shifts of the consensus label model, and their bounds
	for table in $(DEFENSE_TABLES); do \
		$(EVAL_PYTHON) -m bench.evaluation.table_harm_labels $(DEFENSE_FLAGS) --table $$table || exit; \
	done

TARGET_HARM = $(EVAL_PYTHON) -m bench.evaluation.table_harm $(DEFENSE_FLAGS)
OTHER_COLUMN_ATTACKS = --triggers 3 --attacks saturated_other_column/range8/0.5 steered_other_column/range8/4 steered_other_column/range8/2
MULTICLASS_ATTACKS = --attacks edited/exact3/0.01 edited/range2/0.03 common_label/range3/0.05 \
	relabeled/exact8/1.4 steered_pairs/exact8/1.4 tuned/exact8/1

evaluate-table-harm-targets: build $(EVAL_PYTHON) ## Attack success and AUC for other columns, and for labels of more than two classes
	$(TARGET_HARM) --table diabetes130 --other-column A1Cresult $(OTHER_COLUMN_ATTACKS)
	$(TARGET_HARM) --table sepsis2019_patient --other-column Gender $(OTHER_COLUMN_ATTACKS)
	$(TARGET_HARM) --table brfss2020_heart --other-column Stroke $(OTHER_COLUMN_ATTACKS)
	$(TARGET_HARM) --table diabetes130 --label insulin $(MULTICLASS_ATTACKS)
	$(TARGET_HARM) --table brfss2020_heart --label GenHealth $(MULTICLASS_ATTACKS)

benchmark-table-defense: ## One-core speed of table screening and of the consensus view
	go test -p 1 -run '^$$' -bench . -cpu 1 ./internal/defense/screen/table ./internal/defense/aggregate/table
