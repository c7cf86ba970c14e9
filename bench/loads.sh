#!/usr/bin/env bash
# Runs two builds side by side, for 16 s on each of some loads that are unlike the fleet's. It needs 32 cores and jq.
# A cell has the effects a second, the median and the p99 of their waits in ms, and the nodes' CPU for an effect.
#
#   bench/loads.sh BIN OTHER_BIN [LOAD...]     each folder has intentledger and wayfarer
set -euo pipefail
bins=("${1:?usage: loads.sh BIN OTHER_BIN [LOAD...]}" "${2:?}") port=${PORT:-10000} work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
shift 2
(($#)) || set -- 4k 64k long rising partitions few

# run SIDE LOAD
run() {
  local dir=$work/$1 edit=. flags=()
  case $2 in
  4k) edit='.effects_per_s = 3000 | .trips = [{steps: [3, 7], request_bytes: 4096, result_bytes: 4096}]' ;;
  64k) edit='.effects_per_s = 150 | .trips = [{steps: [3, 7], request_bytes: 65536, result_bytes: 65536}]' ;;
  long) edit='.trips = [{steps: 2, effects: 200}]' ;;
  rising) edit='.effects_per_s = 4000 | .bursts = [{at_s: 7, for_s: 4, times: 3}, {at_s: 11, for_s: 5, times: 6}]' ;;
  partitions) flags=(--partitions 300) ;;
  few) edit='.closed_trips = 32 | del(.effects_per_s) | .trips = [{steps: [3, 7]}]' ;;
  *) echo "no such load" && return ;;
  esac
  mkdir "$dir"
  jq "$edit | .duration_s = 16 | .warmup_s = 4 | del(.crash)" "$(dirname "$0")/../workloads/throughput.json" >"$dir/load.json"
  taskset -c $((16 * $1))-$((16 * $1 + 15)) "${bins[$1]}/wayfarer" run "$dir/load.json" --seed "$seed" --dir "$dir" \
    --base-port $((port + 100 * $1)) --report "$dir/report.json" "${flags[@]}" >"$dir/log" 2>&1 || true
  jq -r 'def tenths: . * 10 | round / 10;
    "\(.effects_per_s | round); \(.ledger_wait.p50 | tenths), \(.ledger_wait.p99 | tenths); \(.server_cpu_s_per_1000_effects * 1000 | round) µs" +
    if .passed then "" else " FAILED: \(.failures | join("; "))" end' "$dir/report.json" || tail -n 1 "$dir/log"
  rm -r "$dir"
}

for load; do
  seed=$RANDOM
  run 0 "$load" >"$work/first" &
  run 1 "$load" >"$work/second"
  wait
  echo "| $load | $(<"$work/first") | $(<"$work/second") |"
done
