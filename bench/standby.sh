#!/usr/bin/env bash
# Reruns the figures in docs/standby.md, and prints them last.
#
#   bench/standby.sh move   3 nodes and 12 partitions switch to NODES and PARTITIONS, at the peak; 2 minutes
#   bench/standby.sh far    the lag over a link of 80 ms, the catching up after AWAY_S, and a forced promotion; 15 minutes
#
# It needs Linux, jq and 32 cores. OLD may name the intentledger of an earlier release, which then makes the first cluster.
set -euo pipefail
cd "$(dirname "$0")/.."

: "${PORT:=7700}" # The nodes use up to 100 from here on.
: "${NODES:=30}" "${PARTITIONS:=300}" "${WORKLOAD:=wayfarer-peak}" "${SCALE:=1}"
: "${WARMUP_S:=40}" "${MEASURE_S:=15}" "${AWAY_S:=600}" "${OLD:=}"

[[ $# == 1 && $1 =~ ^(move|far)$ ]] || { echo "usage: bench/standby.sh move|far" >&2; exit 2; }
go build -o bin/ ./cmd/intentledger ./cmd/wayfarer ./bench/delay
work=$(mktemp -d)
declare -A pids
figures=()

clean_up() {
  jobs -p | xargs -r kill -9 2>/dev/null || true
  wait 2>/dev/null
  rm -rf "$work"
  printf '%s\n' "${figures[@]}"
}
trap clean_up EXIT

addr() { echo "127.0.0.1:$((PORT + $1))"; }
three() { echo "$(addr "$1"),$(addr $(($1 + 2))),$(addr $(($1 + 4)))"; }
now_ms() { date +%s%3N; }
first=$(three 0) second=$(three 20)

# start_node PROGRAM FIRST_PORT I [FLAG...] gives the node two threads' worth of cores.
start_node() {
  local port=$(($2 + 2 * $3))
  GOMAXPROCS=2 "$1" node --data "$work/n$port" --name "n$port" --rack "r$(($3 % 3))" --listen "$(addr $port)" --memory 3GiB \
    --advertise-peer "$(addr $((port + 1)))" --join-peer "$(three $(($2 + 1)))" "${@:4}" >>"$work/n$port.log" 2>&1 &
  pids[$port]=$!
}

# start_load SECONDS [WAYFARER]
start_load() {
  jq --argjson s "$1" '.duration_s = $s | .warmup_s = 1 | del(.events, .bursts)' "workloads/$WORKLOAD.json" >"$work/load.json"
  "${2:-bin/wayfarer}" run "$work/load.json" --scale "$SCALE" --addr "$first" --report "$work/report.json" >"$work/load.log" 2>&1 &
  load=$!
}

start_following() {
  bin/intentledger standby follow --from "$1" --addr "$second" --spool "$work" >>"$work/follow.log" 2>&1 &
  follower=$!
}

behind_ms() { { bin/intentledger status --addr "$second" --json 2>/dev/null || true; } | jq -rs '.[0].behind_ms // .[0].behindMs // 1e9 | tonumber | floor'; }

await_copy() {
  local began
  began=$(now_ms)
  until (($(behind_ms) < 1000)); do
    kill -0 "$follower" || { cat "$work/follow.log"; exit 1; }
    sleep 0.2
  done
  figures+=("$1 took $(($(now_ms) - began)) ms")
}

measure_lag() {
  local end=$((SECONDS + MEASURE_S))
  figures+=("$(while ((SECONDS < end)); do behind_ms; sleep 0.13; done |
    jq -rs 'sort | "behind: \(.[length / 2 | floor]) ms at the median, and \(.[-1]) at most"')")
}

make_with_old_release() {
  for i in 0 1 2; do start_node "$OLD" 0 $i; done
  "$OLD" init --addr "$(addr 0)"
  WORKLOAD=smoke start_load 5 "$(dirname "$OLD")/wayfarer"
  wait $load
  for i in 0 1 2; do
    kill "${pids[$((2 * i))]}" && wait "${pids[$((2 * i))]}"
    start_node bin/intentledger 0 $i
    until bin/intentledger status --addr "$(addr $((2 * i)))" >/dev/null 2>&1; do sleep 0.2; done
  done
  until bin/intentledger status --addr "$first" --json | jq -e '.level >= 5' >/dev/null; do sleep 0.2; done
}

move() {
  if [[ -n $OLD ]]; then
    make_with_old_release
  else
    for i in 0 1 2; do start_node bin/intentledger 0 $i; done
    bin/intentledger init --addr "$first"
  fi
  for i in $(seq 0 $((NODES - 1))); do start_node bin/intentledger 20 "$i"; done
  until (($({ bin/intentledger status --addr "$(addr 20)" --json 2>/dev/null || true; } | jq -s '.[0].nodes | length') == NODES)); do sleep 0.2; done
  bin/intentledger standby init --from "$first" --addr "$second" --partitions "$PARTITIONS"
  start_load $((WARMUP_S + 2 * MEASURE_S + 10))
  local began=$SECONDS at began_ms
  sleep "$WARMUP_S"
  start_following "$first"
  await_copy "the first copy"
  measure_lag
  at=$((SECONDS - began)) began_ms=$(now_ms)
  bin/intentledger standby switch --from "$first" --addr "$second" --spool "$work"
  figures+=("the switch began at $at s, and took $(($(now_ms) - began_ms)) ms")
  wait $load || tail -5 "$work/load.log"
  figures+=("$(jq -r --argjson warm "$WARMUP_S" '"passed: \(.passed); \(.effects_booked) effects; healthy attempts fenced: \(.healthy_attempts_fenced); audit: \(.audit | add)",
    "the seconds with the highest p99; the maxima include claims that wait for a rival to end its call:",
    (.series | map(select(.at_s >= $warm)) | sort_by(.ledger_wait_begun.p99) | .[-4:][] | "  \(.at_s) s: \(.commits) commits, \(.live_attempts) live; waits that began: p99 \(.ledger_wait_begun.p99), max \(.ledger_wait_begun.max) ms")' "$work/report.json")")
}

far() {
  bin/delay -round-trip 80ms "$(addr 10)=$(addr 0)" "$(addr 12)=$(addr 2)" "$(addr 14)=$(addr 4)" &
  for i in 0 1 2; do
    start_node bin/intentledger 0 $i --advertise "$(addr $((10 + 2 * i)))"
    start_node bin/intentledger 20 $i
  done
  bin/intentledger init --addr "$first"
  bin/intentledger standby init --from "$first" --addr "$second"
  start_following "$(three 10)"
  start_load 86400
  sleep "$WARMUP_S"
  measure_lag
  kill $follower
  sleep "$AWAY_S"
  start_following "$(three 10)"
  await_copy "catching up after $AWAY_S s"
  measure_lag
  figures+=("the load: $(grep commits/s "$work/load.log" | tail -1)" "a node of the standby has $(du -sm "$work/n20" | cut -f1) MB")
  kill -9 $load "${pids[0]}" "${pids[2]}" "${pids[4]}"
  local began
  began=$(now_ms)
  bin/intentledger standby promote --addr "$second" --accept-data-loss
  bin/intentledger claims --addr "$second" >/dev/null
  figures+=("a promotion and a read of every partition took $(($(now_ms) - began)) ms")
}

"$1"
