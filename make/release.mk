VERSION ?= 0.8.0
ARCHIVE := cirrus-$(VERSION)-$(shell go env GOOS)-$(shell go env GOARCH)

.PHONY: release

release:
	mkdir -p dist/$(ARCHIVE)
	go build -trimpath -ldflags '-s -w -X main.releaseVersion=$(VERSION)' -o dist/$(ARCHIVE)/ ./cmd/cirrus
	cp -R CHANGELOG.md LICENSE README.md deploy docs journal dist/$(ARCHIVE)/
	tar -C dist -czf dist/$(ARCHIVE).tar.gz $(ARCHIVE)
	rm -r dist/$(ARCHIVE)
