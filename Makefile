BUF := go tool -modfile=tools/buf/go.mod buf
LINT := go tool -modfile=tools/lint/go.mod golangci-lint

.PHONY: build test lint generate

build:
	go build -o bin/ ./cmd/...

test:
	go test ./...

lint:
	go vet ./...
	$(LINT) run
	$(BUF) lint

generate:
	$(BUF) generate
