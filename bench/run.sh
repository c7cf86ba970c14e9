#!/usr/bin/env bash
# Reruns the figures in docs/performance.md and docs/failures.md, and prints a line for each run.
#
#   bench/run.sh                  every case, in about 75 minutes
#   bench/run.sh json reads       some cases
#
# It needs Linux, jq, 12 cores, and for "history" 70 GB of disk. BIN names a folder with another
# build to measure. OUT names the folder for reports and logs. SCALES replaces the rates of
# "throughput" and "tls", in multiples of 6,000 effects/s, and HISTORY_SCALE that of "history".
# EDIT is a jq filter for every workload, such as '.duration_s = 20'.
set -euo pipefail
cd "$(dirname "$0")/.."

cases=(throughput tls peak peak5 caller json reads large idle history micro
  down kill silent unchecked hot neighbours gates zombies overload)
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
  [[ -f $file.json ]] || { tail -n 3 "$file.log"; return; }
  jq -r --arg name "$1" '
    def ms: . * 100 | round / 100;
    def wait: "p50 \(.p50 | ms) p99 \(.p99 | ms) ms";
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
  overload) run overload overload . --scale 2 --node-cpus 1 ;; # so that one generator can offer thrice the capacity
  micro) go test -run '^$' -bench . ./... | grep -E '^(Benchmark|FAIL|pkg:)' || status=1 ;;
  esac
done
exit $status
