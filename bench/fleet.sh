#!/usr/bin/env bash
# Runs the TLS fleet through a rack's loss, and prints its figures on one line. It needs 12 cores and jq.
# The loss comes at a random time between 60 and 160 s, so that it meets the nodes' collections by chance. The run ends 31 s later.
#
#   bench/fleet.sh BIN             BIN has intentledger and wayfarer
#   SEED=7 ...                     with the same trips and time of the loss as any other run with that seed
#   LOSS_AT=45 ...                 with the loss at that second, which must be 31 or later
#   FEED=1 bench/fleet.sh BIN      with the index on, and a feed that BIN/feedlag follows
#   RATE=15000 bench/fleet.sh BIN  at that many effects a second, and with no loss
#   NODE_CPUS=4 ...                on nodes of so many cores, and not two
#   RATE=30000 WORKERS=8 ...       from so many workers, each in a process. That keeps 200,000 attempts live, and needs 24 cores.
set -euo pipefail
bin=${1:?usage: fleet.sh BIN} port=${PORT:-10000} seed=${SEED:-$RANDOM}
RANDOM=$seed
loss_at=${LOSS_AT:-$((60 + RANDOM % 101))}
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

edit=".duration_s = $loss_at + 31 | .warmup_s = 30 | .events[].at_s = $loss_at | .events[0].for_s = 31"
[[ -z ${RATE:-} ]] || edit='.duration_s = 65 | .warmup_s = 35 | .events = []'
# The longest trips take a minute, so only then are all attempts live.
[[ -z ${WORKERS:-} ]] || edit+=" | .duration_s = 90 | .warmup_s = 60 | .workers = $WORKERS | .chore_workers = $WORKERS"
jq "$edit" "$(dirname "$0")/../workloads/fleet-secure.json" >"$work/fleet.json"
"$bin/wayfarer" run "$work/fleet.json" --tls --seed "$seed" --scale "$(jq -n "${RATE:-6000} / 6000")" \
  --node-cpus "${NODE_CPUS:-2}" ${WORKERS:+--processes "$WORKERS"} --dir "$work" --base-port "$port" --report "$work/report.json" >"$work/log" 2>&1 &
fleet=$!

if [[ -n ${FEED:-} ]]; then
  until grep -qs 'nodes serve at' "$work/log"; do
    kill -0 "$fleet"
    sleep 0.1
  done
  key=$(find "$work" -name first.key -print -quit)
  INTENTLEDGER_KEY=$(<"$key")
  export INTENTLEDGER_KEY INTENTLEDGER_CA=${key%/*}/ca.crt INTENTLEDGER_ADDR=127.0.0.1:$port
  "$bin/intentledger" feed --keep 1h >/dev/null
  "$bin/intentledger" index on >/dev/null
  timeout "$(jq .duration_s "$work/fleet.json")" "$bin/feedlag" "127.0.0.1:$port" &
fi

status=0
wait "$fleet" || status=$?
[[ -s $work/report.json ]] || { tail "$work/log"; exit 1; }
jq -c --argjson seed "$seed" '{$seed, effects_per_s, p50: .ledger_wait.p50, p99: .ledger_wait.p99, us_an_effect: (.server_cpu_s_per_1000_effects * 1000),
    live_attempts_mean, node_rss_mib_max, generator_p99: .generator.lateness.p99, fenced: .healthy_attempts_fenced, passed}
  + ([.events[]? | select(.do == "pause") | {loss_at_s: .at_s, serving_again_ms}] | add)
  + ([.events[]? | select(.do == "orphan") | {calm_p50: .ledger_wait_prior_30s.p50, calm_p99: .ledger_wait_prior_30s.p99,
    after_p50: .ledger_wait_next_30s.p50, after_p99: .ledger_wait_next_30s.p99, after_p999: .ledger_wait_next_30s.p999,
    provider_p99: .provider_wait_next_30s.p99, resolved_p99_s}] | add)
  | map_values(if type == "number" then . * 10 | round / 10 else . end)' "$work/report.json"
exit $status
