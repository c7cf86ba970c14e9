BUF := go tool -modfile=tools/buf/go.mod buf
LINT := go tool -modfile=tools/lint/go.mod golangci-lint
PLATFORMS := linux/amd64 linux/arm64 darwin/amd64 darwin/arm64 windows/amd64

.PHONY: build test race lint generate release

build:
	go build -o bin/ ./cmd/...

test:
	.ci/gotest logic
	.ci/gotest tests

race:
	.ci/gotest race-storage
	.ci/gotest race

lint:
	go vet ./...
	GOOS=windows go vet ./cmd/intentledger ./internal/tools/mcpproxy
	$(LINT) run
	go vet -C tools/image .
	$(BUF) lint

generate:
	$(BUF) generate

release:
	rm -rf dist
	deploy/release dist $(PLATFORMS)
