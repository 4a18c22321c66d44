.PHONY: evaluate-panels check-panel-bugs

# Ten million attacked panels, then simulated latency and work under load. About one CPU hour.
evaluate-panels:
	go test ./internal/panel/scheduler -run ColludersNever -v -timeout 0 -panels 10000000
	go test ./internal/panel/scheduler -run '^$$' -bench SimulatedLoad -benchtime 10x

# Shows that the tests fail when a step of the panel protocol is removed.
check-panel-bugs:
	go test ./internal/storage/panels -v -timeout 0 -run TestPlantedBugsAreCaught -planted-bugs
