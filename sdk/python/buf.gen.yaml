version: v2
inputs:
  - directory: api
    paths:
      - api/intentledger/v1/ledger.proto
      - api/intentledger/v1/review.proto
      - api/intentledger/v1/stream.proto
clean: true
plugins:
  - local: protoc-gen-py
    out: sdk/python/src/intentledger/_gen
    include_imports: true
