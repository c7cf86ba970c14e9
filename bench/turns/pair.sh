#!/bin/bash
# pair.sh BIN N: two whole fleets side by side, with audits. Variant 1 has no direct entries.
export AT=$((55 + 9 * $2)) SEED=$2 AUDIT=1; export END=$((AT + 31))
for v in 0 1; do
  c=$(( (v + $2) % 2 * 16 ))
  VARIANTS=$v PORT=$((12000 + 1000 * v)) taskset -c $c-$((c + 15)) $(dirname $0)/run.sh $1 $PWD/p$v 2>/dev/null &
done
wait
for v in 0 1; do
  echo variant $v; python3 $(dirname $0)/an.py p$v brief 2>&1 | head -3
  jq -c '[.passed, .healthy_attempts_fenced, .server_cpu_s_per_1000_effects, .node_rss_mib_max, (.events[] | select(.do == "orphan") | .ledger_wait_prior_30s.p50, .ledger_wait_prior_30s.p99, .ledger_wait_next_30s.p50, .ledger_wait_next_30s.p99)]' p$v/report.json
done
