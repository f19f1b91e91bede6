#!/usr/bin/env bash
# Usage: generate.sh PERKV_BINARY OUTPUT_ZIP FIRST_PORT
# Archives a plain and an encrypted continuous backup of one cluster. Each began as a single backup, and has several bases and a
# log. manifest.json lists the commits, from the commands and their replies. It needs jq and python3, and two free ports.
set -euo pipefail
perkv=$(realpath "$1") output=$(realpath "$2") meta=127.0.0.1:$3 store=127.0.0.1:$(($3 + 1))
directory=$(mktemp -d)
cd "$directory"
trap 'kill $(jobs -p); wait; rm -rf "$directory"' EXIT
"$perkv" meta --data-directory meta --listen "$meta" --join "$meta" 2>meta.log &
"$perkv" store --data-directory store --listen "$store" --join "$meta" 2>store.log &
export PERKV_ENDPOINTS=$meta
"$perkv" init --replica-count 1

# write_key commits `put KEY VALUE` or `delete KEY`.
write_key() {
  "$perkv" "$@" --json | jq -c --arg key "$2" --arg value "${3-}" --arg verb "$1" \
    '{CommitTS: .commit_ts, Writes: [{Key: ($key | @base64), Value: (if $verb == "put" then ($value | @base64) else null end)}]}' >>commits
}

echo 0123456789abcdef0123456789abcdef >key
write_key put first 1
"$perkv" backup --output plain
"$perkv" backup --output encrypted --encryption-key-file key
"$perkv" backup --output plain --follow --full-interval 3s &
plain_id=$!
"$perkv" backup --output encrypted --encryption-key-file key --follow --full-interval 3s &
encrypted_id=$!
for index in $(seq 8); do
  write_key put "wallet/$index" "$index"
  write_key put counter "$index"
  if ((index % 3 == 0)); then write_key delete "wallet/$((index - 1))"; fi
  sleep 1
done
kill "$plain_id" "$encrypted_id"
wait "$plain_id" "$encrypted_id"
jq -s '{Commits: .}' commits | sed -E 's/"CommitTS": "([0-9]+)"/"CommitTS": \1/' >manifest.json
python3 -m zipfile -c "$output" manifest.json key plain encrypted
