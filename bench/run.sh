#!/usr/bin/env bash
# Reruns the figures in docs/performance.md and journal/earlier-figures.md, and prints a line for each run.
#
#   bench/run.sh                  every case, in about 100 minutes
#   bench/run.sh json reads       some cases
#
# It needs Linux, jq, 12 cores (32 for "cores" and "crowd"), and for "history" 70 GB of disk. BIN names a folder with another
# build to measure. OUT names the folder for reports and logs. SCALES replaces the rates of
# "throughput" and "tls", in multiples of 6,000 effects/s, and HISTORY_SCALE that of "history".
# EDIT is a jq filter for every workload, such as '.duration_s = 20'.
set -euo pipefail
cd "$(dirname "$0")/.."

cases=(throughput tls peak peak5 caller json reads large idle history micro
  down kill silent fleet secure crowd unchecked hot neighbours gates zombies overload cores small)
for name; do
  [[ " ${cases[*]} " == *" $name "* ]] || { echo "no case \"$name\"; there are: ${cases[*]}" >&2; exit 2; }
done
(($#)) || set -- "${cases[@]}"
if [[ -z ${BIN:-} ]]; then
  BIN=bin
  go build -o bin/ ./cmd/intentledger ./cmd/wayfarer
fi
OUT=${OUT:-$(mktemp -d)}
mkdir -p "$OUT"
echo "reports are in $OUT"
status=0

# run NAME WORKLOAD JQ_EDIT [wayfarer's flags]
run() {
  local file=$OUT/$1
  jq "$3 | ${EDIT:-.}" "workloads/$2.json" >"$file.workload.json"
  rm -f "$file.json"
  "$BIN/wayfarer" run "$file.workload.json" --seed "$RANDOM" --report "$file.json" "${@:4}" >"$file.log" 2>&1 || status=1
  summarize "$1"
}

summarize() {
  local file=$OUT/$1
  [[ -s $file.json ]] || { tail -n 3 "$file.log"; return; }
  jq -r --arg name "$1" '
    def ms: . * 100 | round / 100;
    def wait: "p50 \(.p50 | ms) p99 \(.p99 | ms) p99.9 \(.p999 | ms) ms";
    [ "\($name): \(.effects_per_s | round) effects/s", (.ledger_wait | wait),
      "\(.server_cpu_s_per_1000_effects * 1000 | round) us CPU", "\(.node_rss_mib_max | round) MiB",
      (select(.read_wait.count > 0) | "\(.read_wait.count / (.duration_s - .warmup_s) | round) reads/s \(.read_wait | wait)"),
      (.shapes | to_entries | select(length > 1)[] | "\(.key) \(.value.ledger_wait | wait)"),
      "\(.healthy_attempts_fenced) fenced, \(.parked_steps) parked, \(.late_effects) late",
      (.events[]? | "\(.do): next 30 s \(.ledger_wait_next_30s | wait)" + if .do == "orphan" then
        " provider p99 \(.provider_wait_prior_30s.p99 | ms) to \(.provider_wait_next_30s.p99 | ms) ms" +
        " resolved \(.resolved_p99_s | ms) and \(.resolved_all_s | ms) s with \(.checks_per_claim | ms) checks"
      else " serving in \(.serving_again_ms // 0 | ms) ms" end),
      (if .passed then "audit clean" else "FAILED: \(.failures | join("; "))" end)
    ] | join(", ")' "$file.json"
}

sweep() {
  for scale in ${SCALES:-6 7 8 9 10 11}; do run "$1-$scale" throughput . --scale "$scale" "${@:2}"; done
}

# overload measures what nodes of one core can carry, and then offers them three times that. With
# more cores, one generator could not.
overload() {
  run capacity overload '.closed_trips = 2000 | .duration_s = 20 | .bursts = [] | .events = []' --node-cpus 1
  local capacity
  capacity=$(jq '.effects_per_s | round' "$OUT/capacity.json")
  run overload overload ".effects_per_s = 3 * $capacity / .bursts[0].times" --node-cpus 1
  jq -r --argjson capacity "$capacity" --slurpfile workload "$OUT/overload.workload.json" '
    $workload[0].bursts[0] as {at_s: $from, for_s: $length} | ($from + $length) as $to
    | (.series[$from:$to] | map(.commits) | add / $length) as $rate
    | .series[$to:.duration_s] as $after
    | "  in the surge \($rate / $capacity * 100 | round)% of capacity; p99 of fresh work \(.series[$from - 2].ledger_wait_begun.p99) ms before," +
      " \($after[5].ledger_wait_begun.p99) ms 5 s after; last over 50 ms \($after | map(select(.ledger_wait_begun.p99 > 50).at_s - $to) | max // 0) s after"
    ' "$OUT/overload.json"
}

# highest CORES raises the rate by a sixth at a time, until p99 passes 50 ms or the run fails.
highest() {
  local best=0 rate=$(($1 * 12000)) name
  while true; do
    name=cores$1-$rate
    run "$name" throughput ".effects_per_s = $rate | .duration_s = 25 | .warmup_s = 5" --node-cpus "$1"
    [[ $(jq '.passed and .ledger_wait.p99 <= 50' "$OUT/$name.json") == true ]] || break
    best=$rate rate=$((rate * 7 / 6))
  done
  echo "  $1 cores a node: $best effects/s within a p99 of 50 ms"
}

# crowd runs the peak from 40,000 workers, with TLS, on 6 nodes of 2 cores. It takes many generators,
# so that none needs 20,000 open files.
crowd() {
  local shards=${SHARDS:-16} port=${PORT:-7600} data=$OUT/crowd.data nodes=() generators=() addrs i
  addrs=$(seq -s, -f 127.0.0.1:%g "$port" 2 $((port + 10)))
  "$BIN/intentledger" certs --dir "$data/certs" 127.0.0.1 >/dev/null
  local -x INTENTLEDGER_CA=$data/certs/ca.crt INTENTLEDGER_KEY
  INTENTLEDGER_KEY=$(<"$data/certs/first.key")
  for i in {0..5}; do
    taskset -c $((2 * i)),$((2 * i + 1)) "$BIN/intentledger" node --data "$data/n$i" --listen "127.0.0.1:$((port + 2 * i))" \
      --rack "r$((i % 3))" --join "$addrs" --certs "$data/certs/nodes/127.0.0.1" >"$OUT/crowd-n$i.log" 2>&1 &
    nodes+=($!)
  done
  # shellcheck disable=SC2064 # The list is local, so it must be expanded now.
  trap "kill ${nodes[*]}" EXIT
  "$BIN/intentledger" init --addr "${addrs%%,*}" >/dev/null

  jq ".workers = 40000 | ${EDIT:-.}" workloads/wayfarer-peak.json >"$OUT/crowd.workload.json"
  rm -f "$OUT"/crowd.json "$OUT"/crowd-*.json
  local start seed=$RANDOM
  start=$(date -Iseconds -d '+40 seconds')
  for ((i = 0; i < shards; i++)); do
    GOGC=100 taskset -c "12-$(($(nproc) - 1))" "$BIN/wayfarer" run "$OUT/crowd.workload.json" --seed "$seed" --addr "$addrs" \
      --shard "$i/$shards" --start-at "$start" --report "$OUT/crowd-$i.json" >"$OUT/crowd-$i.log" 2>&1 &
    generators+=($!)
  done
  wait "${generators[@]}" || status=1
  "$BIN/wayfarer" merge "$OUT"/crowd-*.json --report "$OUT/crowd.json" >"$OUT/crowd.log" 2>&1 || status=1
  summarize crowd
  echo "  the nodes' peak memory in MiB: $(for i in "${nodes[@]}"; do awk '/VmHWM/ { printf "%d ", $2 / 1024 }' "/proc/$i/status"; done)"
  trap - EXIT
  kill "${nodes[@]}"
  wait "${nodes[@]}" || status=1
  rm -r "$data"
}

for name; do
  case $name in
  throughput) sweep throughput ;;
  tls) sweep tls --tls ;;
  peak) run peak wayfarer-peak . ;;
  peak5) run peak5 wayfarer-peak . --scale 5 ;;
  caller) run caller one-caller . && go run ./bench/bare ;;
  json) run json throughput '.duration_s = 30' --transport json ;;
  reads) run reads reads . ;;
  large) run large large-payloads . ;;
  idle) run idle idle-steps . ;;
  history) # Ten minutes at full rate. Then, at 6,000/s, a node restarts and another is wiped.
    run history throughput ".duration_s = 660 | .trips[0] += {reads: 0, old_reads: 0.005}
      | .bursts = [{at_s: 0, for_s: 600, times: ${HISTORY_SCALE:-6}}]
      | .events = [{at_s: 603, do: \"restart\", nodes: [1]}, {at_s: 615, do: \"wipe\", nodes: [2]}]" ;;
  down) run down peak-one-down . ;;
  kill) run kill rack-loss . ;;
  silent) run silent rack-silent . ;;
  fleet) run fleet fleet-rack-loss . ;;
  secure) run secure fleet-secure . --tls ;;
  crowd) crowd ;;
  unchecked) run unchecked rack-loss . --no-storm-control ;;
  hot) run hot hot-trip . ;;
  neighbours)
    run neighbours hot-neighbours .
    run calm hot-neighbours '.trips[1].weight = 0 | .effects_per_s = 2000'
    ;;
  gates) for gate in step task; do run "gate-$gate" corporate-fanout . --gate "$gate"; done ;;
  zombies) # Then with pauses that outlast the lookup provider's bound.
    run zombies zombies .
    run late zombies '.pause.ms = 20000'
    ;;
  overload) overload ;;
  cores) highest 2 && highest 8 ;;
  small) run small wayfarer-peak . --node-arg --memory=768MiB ;;
  micro) go test -run '^$' -bench . ./... | grep -E '^(Benchmark|FAIL|pkg:)' || status=1 ;;
  esac
done
exit $status
