#!/usr/bin/env bash
# Measures the Go client, the gateway and the TiKV front end on a fresh local cluster, and deletes the cluster afterwards.
#
# usage: bench-front-ends.sh PERKV_BINARY [flags of test/frontends]
# CLUSTER_FLAGS holds flags for `perkv cluster start`. SERVER_CPUS and CLIENT_CPUS are taskset lists.
set -euo pipefail
binary=$1
shift
directory=$(mktemp -d)
trap '"$binary" cluster stop --directory "$directory" >/dev/null; rm -rf "$directory"' EXIT

# shellcheck disable=SC2086 # The variables hold several words.
${SERVER_CPUS:+taskset -c $SERVER_CPUS} "$binary" cluster start --tikv --directory "$directory" --base-port 0 \
  ${CLUSTER_FLAGS:-} >/dev/null
# shellcheck disable=SC2086
${CLIENT_CPUS:+taskset -c $CLIENT_CPUS} go -C "$(dirname "$0")/../test/frontends" test -cluster-directory "$directory" "$@"
