#!/usr/bin/env bash
# Runs `perkv bench wallet` on a fresh local cluster and deletes the cluster afterwards.
#
# usage: bench-wallet.sh PERKV_BINARY [flags of perkv bench wallet]
# CLUSTER_FLAGS holds flags for `perkv cluster start`. SERVER_CPUS and CLIENT_CPUS are taskset lists.
set -euo pipefail
binary=$1
shift
directory=$(mktemp -d)
trap '"$binary" cluster stop --directory "$directory" >/dev/null; rm -rf "$directory"' EXIT

# shellcheck disable=SC2086 # The variables hold several words.
${SERVER_CPUS:+taskset -c $SERVER_CPUS} "$binary" cluster start --directory "$directory" --base-port 0 ${CLUSTER_FLAGS:-} |
  grep -o 'PERKV_ENDPOINTS=.*' >"$directory/endpoints"
# shellcheck disable=SC2086
env "$(<"$directory/endpoints")" ${CLIENT_CPUS:+taskset -c $CLIENT_CPUS} "$binary" bench wallet "$@"
