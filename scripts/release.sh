#!/usr/bin/env bash
# Usage: scripts/release.sh VERSION [OUTPUT_DIRECTORY]
# Builds one archive for each platform, and SHA256SUMS, in OUTPUT_DIRECTORY (default: dist/VERSION). An archive has the binary
# and the source tree, to which the manual links and against which the examples build.
# PLATFORMS overrides the space-separated list of GOOS/GOARCH pairs.
set -euo pipefail

version=${1:-}
if [[ ! $version =~ ^v[0-9]+\.[0-9]+\.[0-9]+(-[0-9A-Za-z.]+)?$ ]]; then
  echo "VERSION is '$version': expected a version such as v1.2.3" >&2
  exit 2
fi
root=$(cd "$(dirname "$0")/.." && pwd)
output_directory=${2:-$root/dist/$version}
mkdir -p "$output_directory"
output_directory=$(cd "$output_directory" && pwd)
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT

cd "$root"
archives=()
for platform in ${PLATFORMS:-linux/amd64 linux/arm64 darwin/amd64 darwin/arm64}; do
  name=perkv-$version-${platform/\//-}
  echo "Building $name.tar.gz" >&2
  mkdir "$staging_directory/$name"
  CGO_ENABLED=0 GOOS=${platform%/*} GOARCH=${platform#*/} \
    go build -trimpath -ldflags "-s -w -X main.version=$version" -o "$staging_directory/$name/perkv" ./cmd/perkv
  git ls-files -z | tar --null -T - -cf - | tar -C "$staging_directory/$name" -xf -
  tar -C "$staging_directory" -czf "$output_directory/$name.tar.gz" "$name"
  archives+=("$name.tar.gz")
done

cd "$output_directory"
if command -v sha256sum >/dev/null; then
  sha256sum "${archives[@]}" >SHA256SUMS
else
  shasum -a 256 "${archives[@]}" >SHA256SUMS
fi
cat SHA256SUMS
