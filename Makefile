BUF := go tool -modfile=tools/buf/go.mod buf
LINT := go tool -modfile=tools/lint/go.mod golangci-lint

.PHONY: build test race lint generate

build:
	go build -o bin/ ./cmd/...

test:
	go test ./...

race:
	go test -race ./client/... ./internal/tools/backup ./internal/server/host ./internal/server/frontend ./internal/server/storage/... ./internal/server/transport

lint:
	go vet ./...
	GOOS=windows go vet ./cmd/intentledger ./internal/tools/mcpproxy
	$(LINT) run
	$(BUF) lint

generate:
	$(BUF) generate
