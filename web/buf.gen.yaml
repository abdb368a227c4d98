version: v2
inputs:
  - directory: ../protocol/src/main/protobuf
plugins:
  - local: protoc-gen-es
    out: target/protobuf
    opt: target=ts
