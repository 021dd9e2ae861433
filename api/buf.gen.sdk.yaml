version: v2
inputs:
  - directory: .
    paths: [tine/v1]
plugins:
  - local: [go, run, ../sdk/protoc-gen-sdk]
    out: ../sdk
  - local: ../.tools/sdk/node/node_modules/.bin/protoc-gen-es
    out: ../sdk/typescript/src/generated
    opt: [target=ts, import_extension=js]
