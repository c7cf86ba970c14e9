#!/usr/bin/env bash
# Measures what a cluster on separate machines carries: throughput.json, with TLS, and with one generator and
# 200 workers for every three nodes. Copy the programs and the certificates to each machine, and run there:
#
#   intentledger certs --dir certs HOST...                 once, beforehand
#   bench/machines.sh node ADDR,... I FOLDER               node I, from 0, with its data in an empty folder
#   bench/machines.sh load ADDR,... I START RATE...        generator I; the first one also creates the cluster
#   bench/machines.sh merge REPORT...                      a line for each size and rate
#
# A RATE is in effects/s for each node. The rates run in turn from the Unix time START, one every WARMUP + LENGTH + REST
# seconds. The warm-up must outlast the workers' dials of their leaders.
# BIN, CERTS and REPORTS name folders. NODE_FLAGS go to the nodes, and INIT_FLAGS to init. It needs jq.
set -euo pipefail
BIN=${BIN:-bin} CERTS=${CERTS:-certs} REPORTS=${REPORTS:-.} WARMUP=${WARMUP:-60} LENGTH=${LENGTH:-15} REST=${REST:-20}

node() {
  local addr=${addrs[$1]}
  # shellcheck disable=SC2086 # NODE_FLAGS may hold several.
  exec "$BIN/intentledger" node --data "$2" --listen "0.0.0.0:${addr##*:}" --advertise "$addr" --name "$(printf n%03d "$1")" \
    --rack "r$(($1 % 3))" --join "$all" --certs "$CERTS/nodes/${addr%:*}" ${NODE_FLAGS:-}
}

load() {
  local index=$1 start=$2 nodes=${#addrs[@]} rate file status=0
  export INTENTLEDGER_CA=$CERTS/ca.crt INTENTLEDGER_KEY
  INTENTLEDGER_KEY=$(<"$CERTS/first.key")
  if ((index == 0)) && ! "$BIN/intentledger" status --addr "${addrs[0]}" &>/dev/null; then
    # shellcheck disable=SC2086
    "$BIN/intentledger" init --addr "${addrs[0]}" ${INIT_FLAGS:-}
  fi
  for rate in "${@:3}"; do
    file=$REPORTS/$nodes-nodes-$rate-at-$start-${addrs[0]//[.:]/_}.$index
    jq ".workers = 200 * $nodes / 3 | .effects_per_s = $rate * $nodes | .warmup_s = $WARMUP | .duration_s = $WARMUP + $LENGTH" \
      "$(dirname "$0")/../workloads/throughput.json" | "$BIN/wayfarer" run /dev/stdin --addr "$all" --seed "$start" \
      --shard "$index/$((nodes / 3))" --start-at "$(date -Iseconds -d "@$start")" --report "$file.json" >"$file.log" 2>&1 ||
      { tail -n 2 "$file.log"; status=1; }
    start=$((start + WARMUP + LENGTH + REST))
  done
  return $status
}

merge() {
  local run report merged reports
  merged=$(mktemp)
  for run in $(basename -a "$@" | cut -d. -f1 | sort -uV); do
    reports=()
    for report; do [[ ${report##*/} != "$run".* ]] || reports+=("$report"); done
    : >"$merged"
    "$BIN/wayfarer" merge "${reports[@]}" --report "$merged" >/dev/null || true # The line says so.
    jq -r --arg run "$run" '"\($run): \(.effects_per_s | round) effects/s, p50 \(.ledger_wait.p50 | round) p99 \(.ledger_wait.p99 | round) ms, "
      + if .passed then "audit clean" else "FAILED: \(.failures | join("; "))" end' "$merged"
  done
  rm "$merged"
}

case ${1:-} in
node | load)
  all=$2
  IFS=, read -ra addrs <<<"$all"
  "$1" "${@:3}"
  ;;
merge) merge "${@:2}" ;;
*) sed -n '2,/^set/s/^# \?//p' "$0" >&2 && exit 2 ;;
esac
