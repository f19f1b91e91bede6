#!/usr/bin/env bash
# Type-checks the dashboard's script and runs the browser tests. Requires Go, Node.js 20 or later and Chromium.
set -euo pipefail
cd "$(dirname "$0")"

npm ci --ignore-scripts --no-audit --no-fund
npm test
