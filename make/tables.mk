.PHONY: evaluate-tables evaluate-table-views evaluate-table-peers evaluate-ten-years evaluate-courses evaluate-early-warning

# Forty quarterly refreshes with drift on a live alliance. It takes about 40 minutes.
evaluate-ten-years: build $(EVAL_PYTHON)
	$(EVAL_PYTHON) -m bench.evaluation.ten_years --work-directory out/ten-years

# Quality and single-core fit time of the table generator.
evaluate-tables: build $(EVAL_PYTHON)
	GOMAXPROCS=1 $(EVAL_PYTHON) -m bench.evaluation.table_quality $(DATA_DIRECTORY)

# The consensus view of BRFSS sites, on columns other than the label.
evaluate-table-views: build $(EVAL_PYTHON)
	$(EVAL_PYTHON) -m bench.evaluation.table_views $(DATA_DIRECTORY)

# Generators, views, poison and screening of hourly courses, and a survival table. It takes about an hour of CPU time.
evaluate-courses: build $(EVAL_PYTHON)
	$(EVAL_PYTHON) -m bench.evaluation.course_quality --data-directory $(DATA_DIRECTORY) --work-directory $$(mktemp -d) --seed 42
	$(EVAL_PYTHON) -m bench.evaluation.course_survival --data-directory $(DATA_DIRECTORY)

# An hourly warning through the view of a table with derived columns. It takes about 45 CPU minutes.
evaluate-early-warning: build $(EVAL_PYTHON)
	$(EVAL_PYTHON) -m bench.evaluation.early_warning --data-directory $(DATA_DIRECTORY) --seed 22

# dpmm pins old releases of NumPy and pandas, so it needs its own environment.
evaluate-table-peers:
	python3.11 -m venv $(TOOLS)/peers
	$(TOOLS)/peers/bin/pip install --quiet dpmm==0.1.9 pyarrow==17.0.0 lightgbm
	$(TOOLS)/peers/bin/python -m bench.evaluation.table_peers $(DATA_DIRECTORY) --peer mst
	$(TOOLS)/peers/bin/python -m bench.evaluation.table_peers $(DATA_DIRECTORY) --peer aim --table adult
