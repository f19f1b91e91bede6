#!/usr/bin/env bash
# Checks the committed HEAD from outside the checkout: the binary of the release archive and the one that `go install`
# builds from a git URL both run the demo, and a new module runs the README's example. Arguments go to `perkv demo`.
set -euo pipefail

root=$(cd "$(dirname "$0")/.." && pwd)
directory=$(mktemp -d)
trap '[[ ! -d $directory/cluster ]] || "$directory/bin/perkv" cluster stop --directory "$directory/cluster" || true
  rm -rf "$directory"' EXIT
cd "$directory"
git clone --quiet "$root" repository
revision=$(git -C repository rev-parse HEAD)

echo "== Release archive"
name=perkv-v0.0.0-check-$(go env GOOS)-$(go env GOARCH)
PLATFORMS=$(go env GOOS)/$(go env GOARCH) repository/scripts/release.sh v0.0.0-check dist
(cd dist && shasum -a 256 --check SHA256SUMS)
tar -xzf "dist/$name.tar.gz"
"$name/perkv" version | grep 'perkv v0.0.0-check'
"$name/perkv" demo "$@"
go test -C "$name/examples/wallet" ./...

echo "== go install from a git URL"
export GOPRIVATE=github.com/perkv GOBIN=$directory/bin GIT_CONFIG_COUNT=1
export GIT_CONFIG_KEY_0=url.file://$directory/repository.insteadOf GIT_CONFIG_VALUE_0=https://github.com/perkv/perkv
go install "github.com/perkv/perkv/cmd/perkv@$revision"
bin/perkv version
bin/perkv demo "$@"

echo "== The README's example in a new module"
eval "$(bin/perkv cluster start --directory cluster --base-port 0 --memory-limit 256MiB | grep 'export PERKV_')"
mkdir example
cd example
awk '/^```/ { is_go = ($0 == "```go"); next } is_go' ../repository/README.md >main.go
go mod init example
go get "github.com/perkv/perkv/client@$revision"
go run . | diff - <(printf 'balance/alice 70\nbalance/bob 30\n')
echo "All release checks passed."
