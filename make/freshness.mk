.PHONY: benchmark-view-freshness

FRESHNESS = go test ./bench/load/freshness -run '^$$' -benchtime 1x -timeout 30m

benchmark-view-freshness: ## Time from a new generator or a recall to the latest view, at 60 and 600 sites
	$(FRESHNESS) -bench 'Freshness//60$$'
	$(FRESHNESS) -bench 'Freshness/labs/600$$'
	$(FRESHNESS) -bench 'Freshness/scans/600$$' -rows 2000
