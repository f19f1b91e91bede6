#!/usr/bin/env bash
# Runs the audit of every feature under faults, on two clusters at once: one with three replicas that is upgraded from the previous
# release, and one with five. Both end with recoveries from lost majorities and a promotion. See docs/internals/testing.md.
#
# Usage: test/audit/run.sh PREVIOUS_PERKV [DURATION [FLAG...]]
set -euo pipefail
previous_binary=$(realpath "${1:?expected the path of the binary of the previous release}")
duration=${2:-10m}
shift $(($# < 2 ? $# : 2))
cd "$(dirname "$0")/../faults"

output_directory=$(mktemp -d)
CGO_ENABLED=0 go build -o "$output_directory/perkv" ../../cmd/perkv
CGO_ENABLED=0 go test -c -o "$output_directory/faults.test" .
echo "The logs, and the data of a failed run, are in $output_directory"

# Usage: run_audit NAME FLAG...
run_audit() {
  local log_path=$output_directory/$1.log exit_code=0
  "$output_directory/faults.test" -test.v -test.timeout 0 -test.run TestAuditFindsNoViolation -perkv "$output_directory/perkv" \
    -output-directory "$output_directory" -duration "$duration" -round-duration 40s -audit-recoveries -old-meta-majority \
    -audit-rate 800 -audit-worker-count 88 "${@:2}" >"$log_path" 2>&1 || exit_code=$?
  echo "== $1: $(grep -ao -m1 -e '-seed [0-9]*' "$log_path")"
  if ((exit_code == 0)); then
    grep -a 'elapsed=\|^--- ' "$log_path" | tail -n 2
  else
    grep -av ' begin \| end \|etcd-client' "$log_path" | tail -n 20
  fi
  return "$exit_code"
}

run_audit three-replicas -previous-perkv "$previous_binary" -raised-replica-count 5 "$@" &
first_process_id=$!
exit_code=0
run_audit five-replicas -replica-count 5 -meta-count 5 "$@" || exit_code=1
wait "$first_process_id" || exit_code=1
rm "$output_directory/perkv" "$output_directory/faults.test"
exit "$exit_code"
