.PHONY: benchmark-storage

# Measures Parquet files, shard writes, and whole writes and reads beside NATS and a file server.
benchmark-storage:
	go test ./internal/format/batchfile -run '^$$' -bench File -cpu 1 -count 3
	go test ./internal/storage/shardstore -run '^$$' -bench Put -count 3
	cd bench/storagepeers && for round in 1 2 3; do \
		go test -mod=mod -bench Write -benchtime 800x && go test -mod=mod -bench Read -benchtime 8000x || exit 1; \
	done

.PHONY: benchmark-storage-growth

# Replaces, rebuilds and adds one of 15 storage nodes, first idle and then at the alliance's peak load.
benchmark-storage-growth: build
	python3 -m bench.evaluation.storage_growth bytes
	python3 -m bench.evaluation.storage_growth latency
