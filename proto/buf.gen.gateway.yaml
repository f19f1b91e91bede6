version: v2
inputs:
  - directory: .
    paths: [gateway]
plugins:
  - local: protoc-gen-go
    out: .
    opt: paths=source_relative
  - local: protoc-gen-connect-go
    out: .
    opt: [paths=source_relative, package_suffix, simple]
