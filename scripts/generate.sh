#!/usr/bin/env bash
# Regenerates the Go code for the .proto files in proto/, with the tool versions in tools/go.mod.
set -euo pipefail
root=$(cd "$(dirname "$0")/.." && pwd)
go build -C "$root/tools" -o "$root/bin/tools/" tool
cd "$root/proto"
for template in buf.gen*.yaml; do
  PATH="$root/bin/tools:$PATH" buf generate --template "$template"
done
