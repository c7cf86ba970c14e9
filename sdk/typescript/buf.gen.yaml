version: v2
clean: true
inputs:
  - directory: ../..
    paths:
      - ../../api/intentledger/v1/ledger.proto
      - ../../api/intentledger/v1/review.proto
      - ../../api/intentledger/v1/stream.proto
plugins:
  - local: protoc-gen-es
    out: src/gen
    include_imports: true
    opt: [target=ts, import_extension=js]
