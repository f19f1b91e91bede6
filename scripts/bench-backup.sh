#!/usr/bin/env bash
# Runs the wallet mix on a fresh local cluster, alone, with a continuous backup, or also with a standby. It prints the benchmark's
# result, the highest lags, the CPU time of the two processes, and the time of a promotion.
#
# usage: bench-backup.sh PERKV_BINARY none|backup|standby [flags of perkv bench wallet]
# PRIMARY_CPUS holds the cluster, the load and the backup, and STANDBY_CPUS the standby and its applier. Both are taskset lists.
# LOCATION replaces a temporary directory. RESTORE=1 also times a restore of the whole backup, on STANDBY_CPUS.
# FEED=1 also runs `perkv watch` on STANDBY_CPUS, and prints its lag. Requires jq.
set -euo pipefail
binary=$1 mode=$2
shift 2
directory=$(mktemp -d)
location=${LOCATION:-$directory/backup}
primary=(taskset -c "${PRIMARY_CPUS:-0-$(($(nproc) - 1))}" "$binary")
standby=(taskset -c "${STANDBY_CPUS:-0-$(($(nproc) - 1))}" "$binary")
clean_up() {
  # shellcheck disable=SC2046 # One word for each job.
  kill -KILL $(jobs -p) 2>/dev/null || true
  for name in primary standby restored; do
    [[ ! -d $directory/$name ]] || "$binary" cluster stop --directory "$directory/$name" >/dev/null
  done
  rm -rf "$directory"
}
trap clean_up EXIT

# Usage: start_cluster NAME COMMAND... Prints the endpoints.
start_cluster() {
  "${@:2}" cluster start --directory "$directory/$1" --base-port 0 --no-gateway >/dev/null
  jq -r '.endpoints | join(",")' "$directory/$1/cluster.json"
}
get_status() { "$binary" status --json --endpoints "$1" | jq -r "$2"; }
get_cpu_seconds() { awk -v rate="$(getconf CLK_TCK)" '{ print ($14 + $15) / rate }' "/proc/$1/stat"; }
# Reads the output of `perkv watch`. At the end of each batch of changes, prints the age of the previous batch's resolved timestamp in
# seconds. A batch without changes restarts the measurement, because an idle feed prints only one resolved timestamp a second.
measure_feed_lags() {
  local kind timestamp previous_kind=resolved previous_ts=''
  grep --line-buffered --no-group-separator -B 1 '^resolved' | while read -r kind timestamp _; do
    if [[ $kind == resolved && $previous_kind == resolved ]]; then
      previous_ts=''
    elif [[ $kind == resolved ]]; then
      [[ -z $previous_ts ]] || echo "$((${EPOCHREALTIME/./} / 1000 - (previous_ts >> 18)))e-3"
      previous_ts=$timestamp
    fi
    previous_kind=$kind
  done
}

primary_endpoints=$(start_cluster primary "${primary[@]}")
"${primary[@]}" bench wallet --endpoints "$primary_endpoints" "$@" --warmup 0s --duration 100ms >/dev/null 2>&1
if [[ $mode != none ]]; then
  "${primary[@]}" backup --endpoints "$primary_endpoints" --output "$location" --follow >"$directory/backup.log" 2>&1 &
  backup_id=$!
  until [[ $(get_status "$primary_endpoints" '.backups[0].restorable_ts // 0') != 0 ]]; do sleep 0.2; done
  initial_backup_seconds=$(get_cpu_seconds "$backup_id")
fi
if [[ $mode == standby ]]; then
  standby_endpoints=$(start_cluster standby "${standby[@]}")
  "${standby[@]}" restore --endpoints "$standby_endpoints" --input "$location" --follow >"$directory/standby.log" 2>&1 &
  applier_id=$!
  until [[ $(get_status "$standby_endpoints" '.restore.state == "standby" and .restore.lag_seconds < 3') == true ]]; do sleep 0.2; done
  initial_applier_seconds=$(get_cpu_seconds "$applier_id")
fi
if [[ -n ${FEED:-} ]]; then
  "${standby[@]}" watch --endpoints "$primary_endpoints" > >(measure_feed_lags >"$directory/feed-lags") &
  feed_id=$!
fi

"${primary[@]}" bench wallet --endpoints "$primary_endpoints" "$@" --json >"$directory/result" 2>/dev/null &
bench_id=$!
while kill -0 "$bench_id" 2>/dev/null && sleep 0.37; do
  [[ $mode == none ]] || get_status "$primary_endpoints" '.backups[0].lag_seconds' >>"$directory/backup-lags"
  [[ $mode != standby ]] || get_status "$standby_endpoints" .restore.lag_seconds >>"$directory/standby-lags"
done
wait "$bench_id"
jq -c --arg mode "$mode" '{$mode, transfers_per_second, transfer_p99_ms, read_p99_ms, server_cpu_us_per_transfer, error_count}' "$directory/result"
summarize_lags='sort | {($name): {median_lag_seconds: .[length / 2 | floor], max_lag_seconds: max, cpu_seconds: ($used - $initial | . * 10 | round / 10)}}'
if [[ -n ${FEED:-} ]]; then
  jq -sc --arg name feed --argjson used "$(get_cpu_seconds "$feed_id")" --argjson initial 0 "$summarize_lags" "$directory/feed-lags"
  kill -TERM "$feed_id"
fi
[[ $mode != none ]] || exit 0
jq -sc --arg name backup --argjson used "$(get_cpu_seconds "$backup_id")" --argjson initial "$initial_backup_seconds" "$summarize_lags" "$directory/backup-lags"
if [[ $mode == standby ]]; then
  jq -sc --arg name applier --argjson used "$(get_cpu_seconds "$applier_id")" --argjson initial "$initial_applier_seconds" "$summarize_lags" "$directory/standby-lags"
  TIMEFORMAT='promotion: %R s'
  time "${standby[@]}" promote --endpoints "$standby_endpoints" >/dev/null 2>&1
  wait "$applier_id"
  "$binary" cluster stop --directory "$directory/standby" >/dev/null
fi
kill -TERM "$backup_id"
wait "$backup_id" || { cat "$directory/backup.log"; exit 1; }
if [[ -n ${RESTORE:-} ]]; then
  "$binary" cluster stop --directory "$directory/primary" >/dev/null
  "${standby[@]}" restore --endpoints "$(start_cluster restored "${standby[@]}")" --input "$location" --json
fi
