version: v2
plugins:
  - local: [go, tool, protoc-gen-go]
    out: .
    opt: module=intentledger
  - local: [go, tool, protoc-gen-go-vtproto]
    out: .
    opt:
      - module=intentledger
      - features=marshal+unmarshal+unmarshal_unsafe+size+clone+equal
  - local: [go, tool, protoc-gen-connect-go]
    out: .
    opt: module=intentledger
