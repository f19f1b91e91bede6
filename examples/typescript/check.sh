#!/usr/bin/env bash
# Installs and type-checks the example, then runs it against a temporary cluster. Requires Node.js 20 or later.
# PERKV_BINARY is the absolute path of a perkv binary. Without it, the script builds one, which requires Go.
set -euo pipefail
cd "$(dirname "$0")"

npm ci --ignore-scripts --no-audit --no-fund
npm run build

directory=$(mktemp -d)
trap '"$directory/perkv" cluster stop --directory "$directory/cluster" || true; rm -rf "$directory"' EXIT
if [[ -n ${PERKV_BINARY:-} ]]; then
  cp "$PERKV_BINARY" "$directory/perkv"
else
  go build -o "$directory/perkv" ../../cmd/perkv
fi
"$directory/perkv" cluster start --directory "$directory/cluster" --base-port 0 --memory-limit 256MiB
gateway_url="http://$(node -p 'require(process.argv[1]).gateway_address' "$directory/cluster/cluster.json")"
for example in transfer statements; do
  node "dist/$example.js" "$gateway_url"
  node dist/lost_replies.js "$gateway_url" "$example"
done
