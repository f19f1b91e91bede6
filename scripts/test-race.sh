#!/usr/bin/env bash
# Usage: scripts/test-race.sh [PACKAGE...]
# Runs the first tier of the unit tests and of the client's tests under the race detector, or with INTEGRATION=1 all of them.
# PROCESS_COUNT defaults to the core count.
#
# Go's race detector crashes if two threads run the timers of one testing/synctest bubble. Each test therefore gets one
# thread, in a process of its own.
set -euo pipefail
cd "$(dirname "$0")/.."

if (($# == 0)); then
  # The tests of package process measure the heap in real time.
  mapfile -t packages < <(go list ./client/... ./internal/... | grep -v /internal/process)
  set -- "${packages[@]}"
fi
# Each of these takes several minutes there.
export slow_tests='^Test(SnapshotsAndInsertsStayCorrect|TenWalletsThatPayEachOther|HotPayerAndHotPayees|LargeBatchesOfOnePriority)'
export is_short=$((!${INTEGRATION:-0}))
binary_directory=$(mktemp -d)
trap 'rm -rf "$binary_directory"' EXIT

# Usage: build_and_list_tests PACKAGE_DIRECTORY
build_and_list_tests() {
  go test -race -c -o "$binary_directory$1.test" "$1"
  for test_name in $("$binary_directory$1.test" -test.list '^(Test|Example|Fuzz)' | grep -Ev "$slow_tests"); do
    echo "\"$1\" $test_name"
  done
}

# Usage: run_test PACKAGE_DIRECTORY TEST_NAME
run_test() {
  local output
  output=$(cd "$1" && "$binary_directory$1.test" -test.run "^$2\$" -test.short="$is_short" -test.cpu 1 -test.timeout 10m 2>&1) || {
    printf '%s\nFAIL %s %s\n' "$output" "${1#"$PWD/"}" "$2"
    return 1
  }
  echo "ok ${1#"$PWD/"} $2 ${SECONDS}s"
}

# Usage: call_in_parallel FUNCTION, with the quoted arguments of one call on each line of the input.
call_in_parallel() { xargs -L 1 -P "${PROCESS_COUNT:-$(nproc)}" bash -ec "$1"' "$@"' bash; }

export -f build_and_list_tests run_test
export binary_directory GORACE=atexit_sleep_ms=0
go build -race "$@" # The parallel builds would each compile the shared packages.
go list -race -f '{{if or .TestGoFiles .XTestGoFiles}}"{{.Dir}}"{{end}}' "$@" |
  call_in_parallel build_and_list_tests | call_in_parallel run_test
