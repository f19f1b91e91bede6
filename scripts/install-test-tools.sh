#!/usr/bin/env bash
# Installs what .ci/run needs besides Go and Node.js, from Debian's packages. Requires root if something is missing.
set -euo pipefail
cd "$(dirname "$0")/.."

if ! hash chromium zsh fish 2>/dev/null; then
  apt-get update
  DEBIAN_FRONTEND=noninteractive apt-get install --yes --no-install-recommends chromium zsh fish
fi

# Installing the package would also start a Prometheus server, so only promtool is extracted.
if [[ ! -x bin/tools/promtool ]]; then
  directory=$(mktemp -d)
  trap 'rm -rf "$directory"' EXIT
  (cd "$directory" && { apt-get download prometheus || { apt-get update && apt-get download prometheus; }; })
  dpkg-deb --extract "$directory"/prometheus_*.deb "$directory"
  install -D "$directory/usr/bin/promtool" bin/tools/promtool
fi
