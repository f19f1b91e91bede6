#!/usr/bin/env bash
# Usage: scripts/run-with-s3.sh [--seaweedfs FIRST_PORT] COMMAND...
# Runs COMMAND beside an S3-compatible server on loopback, which the tests find in PERKV_TEST_S3_ENDPOINT. That is MinIO on a free port,
# or SeaweedFS on eight ports from FIRST_PORT. It installs the server from conda-forge with micromamba.
set -euo pipefail
tools=$(cd "$(dirname "$0")/.." && pwd)/bin/tools
# The credentials are those of internal/testutil/s3test.
access_key=perkv-test secret_key=perkv-test-secret

# install_server PREFIX PROGRAM PACKAGE
install_server() {
  [[ -x $1/bin/$2 ]] || micromamba create --yes --quiet --prefix "$1" --override-channels --channel conda-forge "$3"
}

directory=$(mktemp -d)
if [[ $1 == --seaweedfs ]]; then
  install_server "$tools/seaweedfs" weed seaweedfs=4.18
  port=$2 port_flags=()
  shift 2
  for service in master volume filer s3; do
    port_flags+=("-$service.port=$port" "-$service.port.grpc=$((port + 1))")
    port=$((port + 2))
  done
  AWS_ACCESS_KEY_ID=$access_key AWS_SECRET_ACCESS_KEY=$secret_key "$tools/seaweedfs/bin/weed" server -dir="$directory" \
    -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false "${port_flags[@]}" -s3 -s3.port.iceberg=0 -master.volumeSizeLimitMB=64 \
    -volume.max=400 -volume.minFreeSpace=0 -volume.preStopSeconds=0 -filer.localSocket="$directory/filer.sock" \
    -s3.localSocket="$directory/s3.sock" >"$directory/log" 2>&1 &
  find_endpoint() { curl --silent --output /dev/null "http://127.0.0.1:$((port - 2))" && echo "http://127.0.0.1:$((port - 2))"; }
else
  install_server "$tools/minio" minio minio-server=2025.01.20.14.49.07
  MINIO_ROOT_USER=$access_key MINIO_ROOT_PASSWORD=$secret_key MINIO_UPDATE=off MINIO_CALLHOME_ENABLE=off MINIO_BROWSER=off \
    "$tools/minio/bin/minio" server --address 127.0.0.1:0 --certs-dir "$directory/certs" "$directory/data" >"$directory/log" 2>&1 &
  find_endpoint() { grep --only-matching --max-count 1 'API: http://127.0.0.1:[0-9]*' "$directory/log"; }
fi
server_id=$!
trap 'kill "$server_id"; wait "$server_id" || true; rm -rf "$directory"' EXIT
until endpoint=$(find_endpoint); do
  if ! kill -0 "$server_id" || ((SECONDS > 600)); then
    cat "$directory/log"
    exit 1
  fi
  sleep 0.1
done
PERKV_TEST_S3_ENDPOINT=${endpoint#API: } "$@"
