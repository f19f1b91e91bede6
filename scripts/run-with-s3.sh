#!/usr/bin/env bash
# Usage: scripts/run-with-s3.sh COMMAND...
# Runs COMMAND beside a MinIO server on a free loopback port, which the tests find in PERKV_TEST_S3_ENDPOINT. It installs the server
# from conda-forge with micromamba.
set -euo pipefail
prefix=$(dirname "$0")/../bin/tools/minio
if [[ ! -x $prefix/bin/minio ]]; then
  micromamba create --yes --quiet --prefix "$prefix" --override-channels --channel conda-forge minio-server=2025.01.20.14.49.07
fi

directory=$(mktemp -d)
# The credentials are those of internal/testutil/s3test.
MINIO_ROOT_USER=perkv-test MINIO_ROOT_PASSWORD=perkv-test-secret MINIO_UPDATE=off MINIO_CALLHOME_ENABLE=off MINIO_BROWSER=off \
  "$prefix/bin/minio" server --address 127.0.0.1:0 --certs-dir "$directory/certs" "$directory/data" >"$directory/log" 2>&1 &
server_id=$!
trap 'kill "$server_id"; wait "$server_id" || true; rm -rf "$directory"' EXIT
until endpoint=$(grep --only-matching --max-count 1 'API: http://127.0.0.1:[0-9]*' "$directory/log"); do
  if ! kill -0 "$server_id" || ((SECONDS > 600)); then
    cat "$directory/log"
    exit 1
  fi
  sleep 0.1
done
PERKV_TEST_S3_ENDPOINT=${endpoint#API: } "$@"
