PLATFORMS := windows/amd64 darwin/arm64 linux/arm64
KERNEL_PACKAGES := ./internal/format/batchfile ./internal/format/digest ./internal/format/huffman ./internal/format/signature ./internal/numeric/...
# The packages in which goroutines share state. The race detector needs a C compiler.
CONCURRENT_PACKAGES := ./client ./internal/coordinator ./internal/coordinator/replication ./internal/transport/rpc ./internal/transport/transfer \
	./internal/site/agent ./internal/storage/...

.PHONY: check-platforms check-generated test-portable test-race

# test-race is long and waits for the first two, so check-generated comes after them.
test: check-platforms test-portable test-race check-generated

check-platforms:
	for platform in $(PLATFORMS); do \
		GOOS=$${platform%/*} GOARCH=$${platform#*/} go build -o /dev/null ./cmd/cirrus || exit 1; \
	done

# Generates the assembly in a copy of the sources, and compares it with the committed files.
check-generated:
	directory=$$(mktemp -d) && trap 'rm -r "$$directory"' EXIT && \
		mkdir "$$directory/tools" && cp -R internal "$$directory" && cp -R tools/asm "$$directory/tools" && \
		go -C "$$directory/tools/asm" generate ./... && diff -r internal "$$directory/internal"

# The Go fallbacks of the vector kernels must give the same rows, so the pinned views are read with them too.
# They take a minute to fit a scan view, so they refit only that of the newest stored release.
# The second command tests the AVX2 kernels on a processor that has AVX-512.
test-portable:
	go test -tags purego -timeout 30m -skip 'OnlyWithEnoughPublishers/release-[1-6].zip' $(KERNEL_PACKAGES) ./test/compatibility
	GODEBUG=cpu.avx512bw=off go test -short $(KERNEL_PACKAGES)

# Each test of package storage runs a whole cluster in the process, at a tenth of its speed here.
test-race:
	CGO_ENABLED=1 go test -race -p 2 -parallel 4 -timeout 30m $(CONCURRENT_PACKAGES)

# Those clusters would time out if they shared the processors with the start of every other suite.
ifneq ($(filter test,$(MAKECMDGOALS)),)
test-race: | lint check-platforms test-portable
endif
