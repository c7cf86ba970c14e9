#!/usr/bin/env bash
# Reruns the figures in docs/backup.md, and prints them last.
#
#   bench/backup.sh peak    new work's p99 at the peak: alone, during backups, and with --follow; 11 minutes
#   bench/backup.sh size    the times to back up and to restore EFFECTS effects; 13 minutes and 65 GB of disk
#
# It needs Linux, jq, curl and 16 cores. The variables below change the sizes. BIN names a folder
# with another build to measure, and TMPDIR the disk to use.
set -euo pipefail
cd "$(dirname "$0")/.."

: "${PORT:=7700}"            # The nodes use this and the next five.
: "${PEAK_EFFECTS:=2000000}" # Loaded before the peak, so that a backup has something to copy.
: "${WARMUP_S:=45}" "${MEASURE_S:=60}"
: "${MODES:=alone backup follow failover}" # The last leaves a node dead.
: "${EFFECTS:=20000000}"
: "${PAYLOAD_BYTES:=224}" # Of each decision, request and result. An effect is then about 800 bytes.
: "${SIZE_CORES:=4}"      # For each node in "size". At the peak a node has 2.

[[ $# == 1 && $1 =~ ^(peak|size)$ ]] || { echo "usage: bench/backup.sh peak|size" >&2; exit 2; }
if [[ -z ${BIN:-} ]]; then
  BIN=bin
  go build -o bin/ ./cmd/intentledger ./cmd/wayfarer
fi
work=$(mktemp -d)
addrs=(127.0.0.1:$PORT 127.0.0.1:$((PORT + 2)) 127.0.0.1:$((PORT + 4)))
all_addrs=$(IFS=, && echo "${addrs[*]}")
nodes=()
figures=()

stop() {
  kill "$@" 2>/dev/null || true
  kill -CONT "$@" 2>/dev/null || true
  wait "$@" 2>/dev/null || true
}

clean_up() {
  trap "" INT TERM # A second signal must not leave the data behind.
  local running
  mapfile -t running < <(jobs -p)
  ((${#running[@]} == 0)) || stop "${running[@]}"
  rm -rf "$work"
}
trap clean_up EXIT

# The cores that this process may use, in order.
mapfile -t cores < <(taskset -cp $$ | sed 's/.*: //' | tr , '\n' | awk -F- '{ for (c = $1; c <= $NF; c++) print c }')
cores_from() { (IFS=, && echo "${cores[*]:$1:${2:-999}}"); }

# start_nodes CORES gives each node its own cores. The backup gets the next two, as if it had a
# machine of its own, and the load all the others.
start_nodes() {
  nodes=()
  for i in 0 1 2; do
    taskset -c "$(cores_from $((i * $1)) "$1")" "$BIN/intentledger" node --data "$work/data/n$i" --name "n$i" --rack "r$i" \
      --listen "${addrs[i]}" --join "$all_addrs" >>"$work/n$i.log" 2>&1 &
    nodes+=($!)
  done
  tool=(taskset -c "$(cores_from $((3 * $1)) 2)" "$BIN/intentledger")
  load=(taskset -c "$(cores_from $((3 * $1 + 2)))" "$BIN/wayfarer" run --addr "$all_addrs")
}

commits() {
  for addr in "${addrs[@]}"; do curl -sSf "http://$addr/metrics"; done |
    awk '/^intentledger_operations_total/ && /"Commit"/ && /"ok"/ { sum += $NF } END { printf "%d\n", sum }'
}

# fill N loads the cluster as fast as it goes, until it has committed that many effects in all.
fill() {
  jq --argjson bytes "$PAYLOAD_BYTES" '.duration_s = 86400 | .warmup_s = 1 | .closed_trips = 2000 | del(.crash)
    | .trips[] += {reads: 0, decision_bytes: $bytes, request_bytes: $bytes, result_bytes: $bytes}' workloads/throughput.json >"$work/fill.json"
  "${load[@]}" "$work/fill.json" >"$work/fill.log" 2>&1 &
  local filler=$!
  until (($(commits) >= $1)); do
    kill -0 $filler || { cat "$work/fill.log"; exit 1; }
    sleep 0.5
  done
  kill -KILL $filler # Its audit would read every task again.
  wait $filler 2>/dev/null || true
  echo "$(commits) effects after $SECONDS s"
}

# timed NAME COMMAND... notes how long the command takes, and its peak of memory.
timed() {
  local began=$EPOCHREALTIME peak_kb=0 kb
  "${@:2}" &
  local pid=$!
  while kb=$(awk '/^VmHWM/ { print $2; found = 1 } END { exit !found }' "/proc/$pid/status" 2>/dev/null); do
    peak_kb=$kb
    sleep 0.1
  done
  wait $pid
  figures+=("$(awk -v name="$1" -v kb="$peak_kb" "BEGIN { printf \"%s: %.1f s, %d MiB of memory\", name, $EPOCHREALTIME - $began, kb / 1024 }")")
}

size_of() { du -sb "$1" | awk '{ printf "%.1f GB", $1 / 1e9 }'; }

# back_up_until SECONDS takes one first backup after another, so that one is always under way.
back_up_until() {
  while ((SECONDS < $1)); do
    rm -rf "$work/backup"
    timed "  a first backup" "${tool[@]}" backup --addr "${addrs[0]}" --to "$work/backup" 2>/dev/null
    figures[-1]+=", $(size_of "$work/backup")"
  done
}

# watch_lag_until SECONDS notes the most by which the backup's time was behind the clock.
watch_lag_until() {
  while ((SECONDS < $1)); do
    local stamp
    stamp=$(jq -r .time "$work/backup/backup.json")
    echo "$EPOCHREALTIME $(date -d "$stamp" +%s.%N)"
    sleep 0.1
  done >"$work/lags"
  figures+=("$(awk -v files="$(find "$work/backup" -type f | wc -l)" '{ lag = $1 - $2; sum += lag; if (lag > most) most = lag }
    END { printf "  --follow was %.2f s behind on average, and %.2f s at most; %d files", sum / NR, most, files }' "$work/lags")")
}

# fail_nodes freezes one node for a while, and then kills the one that the backup was given.
fail_nodes() {
  kill -STOP "${nodes[1]}"
  sleep $((MEASURE_S / 8))
  kill -CONT "${nodes[1]}"
  sleep $((MEASURE_S / 2))
  kill -KILL "${nodes[0]}"
}

peak() {
  start_nodes 2
  "${tool[@]}" init --addr "${addrs[0]}"
  fill "$PEAK_EFFECTS"
  jq ".warmup_s = $WARMUP_S | .duration_s = $((WARMUP_S + MEASURE_S)) | del(.bursts)" workloads/wayfarer-peak.json >"$work/peak.json"
  for mode in $MODES; do
    if [[ $mode == follow || $mode == failover ]]; then
      "${tool[@]}" backup --addr "${addrs[0]}" --to "$work/backup" 2>/dev/null
      "${tool[@]}" backup --addr "${addrs[0]}" --to "$work/backup" --follow &
      local follower=$!
    fi
    "${load[@]}" "$work/peak.json" --report "$work/$mode.json" >"$work/$mode.log" 2>&1 &
    local generator=$! ends=$((SECONDS + WARMUP_S + MEASURE_S)) line=${#figures[@]}
    figures+=("")
    sleep "$WARMUP_S"
    case $mode in
    backup) back_up_until $ends ;;
    follow) watch_lag_until $ends && stop $follower ;;
    failover)
      fail_nodes &
      watch_lag_until $ends && stop $follower
      ;;
    esac
    wait $generator || tail -n 5 "$work/$mode.log"
    figures[line]=$(jq -r --arg mode "$mode" 'def ms: . * 100 | round / 100;
      "\($mode): \(.effects_per_s | round) effects/s, p50 \(.ledger_wait.p50 | ms) ms, p99 \(.ledger_wait.p99 | ms) ms, " +
      if .passed then "audit clean" else "FAILED: \(.failures | join("; "))" end' "$work/$mode.json")
  done
}

size() {
  # A backup reads only leaders, so one replica stands for three. It fills faster, and fits the disk.
  start_nodes "$SIZE_CORES"
  "${tool[@]}" init --addr "${addrs[0]}" --replicas 1
  local back_up=("${tool[@]}" backup --addr "${addrs[0]}" --to)
  fill $((EFFECTS * 85 / 100))
  "${back_up[@]}" "$work/older"
  fill "$EFFECTS"
  figures+=("$(commits) effects, $(size_of "$work/data") in one replica")
  timed "adding the last 15% to a backup" "${back_up[@]}" "$work/older"
  rm -rf "$work/older"
  timed "a first backup" "${back_up[@]}" "$work/backup"
  figures[-1]+=", $(size_of "$work/backup")"
  stop "${nodes[@]}"
  rm -rf "$work/data"

  start_nodes "$SIZE_CORES"
  timed "a restore into 3 replicas, with its check" "${tool[@]}" restore --from "$work/backup" --addr "${addrs[0]}"
  for pid in "${nodes[@]}"; do
    figures+=("$(awk '/^VmHWM/ { printf "  a node used at most %d MiB", $2 / 1024 }' "/proc/$pid/status")")
  done
}

"$1"
echo "after $SECONDS s:"
printf '%s\n' "${figures[@]}"
