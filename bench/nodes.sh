#!/usr/bin/env bash
# Counts what an effect costs a cluster of any size, on one machine: packets, system calls and CPU, idle and under the
# TLS fleet's load. The rate and the workers grow with the nodes, so the counts of two sizes can be compared.
#
#   bench/nodes.sh BIN 30          one cluster of 30 nodes; BIN has intentledger and wayfarer
#   bench/nodes.sh BIN 3 10        its control: ten clusters of 3, side by side on the same cores
#
# RATE is the effects/s for each node, and WORKERS the workers for each node. WARMUP must outlast the workers' dials.
# RELAYS deals each cluster's workers to so many relays. Their CPU, and the packets between them and their workers, are counted apart.
# LOSS=SECONDS freezes one of the RACKS for that long after the count. INIT_FLAGS go to init, and KEEP names a folder for the logs.
# It needs Linux, jq, curl, ip and ss, and perf for the system calls. It runs in a network namespace, so it counts only its own packets.
set -euo pipefail
if [[ -z ${IN_NAMESPACE:-} ]]; then
  ((EUID == 0)) || as_root=--map-root-user
  IN_NAMESPACE=1 exec unshare --net ${as_root:-} "$0" "$@"
fi
bin=${1:?usage: nodes.sh BIN NODES [CLUSTERS]} size=${2:?} clusters=${3:-1}
RATE=${RATE:-100} WORKERS=${WORKERS:-34} WARMUP=${WARMUP:-50} LENGTH=${LENGTH:-10} RACKS=${RACKS:-3} LOSS=${LOSS:-0} RELAYS=${RELAYS:-0}
nodes=$((size * clusters)) pids=() relays=() work=$(mktemp -d)
trap 'kill -KILL "${pids[@]}" "${relays[@]}"; wait 2>/dev/null; [[ -z ${KEEP:-} ]] || cp "$work"/*.{log,json} "$KEEP"; rm -rf "$work"' EXIT

ip link set lo up
"$bin/intentledger" certs --dir "$work/certs" 127.0.0.1 >/dev/null
export INTENTLEDGER_CA=$work/certs/ca.crt INTENTLEDGER_KEY
INTENTLEDGER_KEY=$(<"$work/certs/first.key")
address() { echo "127.0.0.1:$((7000 + 2 * $1))"; }
members() { seq -s, -f 127.0.0.1:%g $((7000 + 2 * $1 * size)) 2 $((6998 + 2 * ($1 + 1) * size)); }

start_clusters() {
  local i inits=()
  for ((i = 0; i < nodes; i++)); do
    GOMAXPROCS=2 "$bin/intentledger" node --data "$work/n$i" --listen "$(address $i)" --name "$(printf n%03d $i)" --rack "r$((i % RACKS))" \
      --join "$(members $((i / size)))" --certs "$work/certs/nodes/127.0.0.1" --memory 1GiB --pprof "127.0.0.1:$((9000 + i))" 2>"$work/n$i.log" &
    pids+=($!)
  done
  for ((i = 0; i < clusters; i++)); do
    # shellcheck disable=SC2086 # INIT_FLAGS may hold several.
    "$bin/intentledger" init --addr "$(address $((i * size)))" ${INIT_FLAGS:-} >/dev/null &
    inits+=($!)
  done
  wait "${inits[@]}"
}

# The nodes' own counters, as lines of a name and a number.
scrape() {
  for ((i = 0; i < nodes; i++)); do echo -e "url = https://$(address $i)/metrics\noutput = $work/n$i.metrics"; done |
    curl --no-progress-meter --parallel --cacert "$INTENTLEDGER_CA" -H "Authorization: Bearer $INTENTLEDGER_KEY" -K -
  sed -nE 's/^intentledger_peer_messages_total\{purpose="(\w+)"\}/peers:\1/p; s/^intentledger_log_sync_seconds_count/syncs/p
      s/^intentledger_operations_total\{method="(Renew|PollChores)".*\}/clients:\1/p; s/^intentledger_operations_total\{.*\}/clients:other/p
      s/^intentledger_elections_won_total/elections/p' "$work"/*.metrics
}

# The kernel's, likewise.
sample() {
  local all data
  read -r all data < <(ss -Htin '( sport >= 6000 and sport < 7000 ) or ( dport >= 6000 and dport < 7000 )' |
    awk '{ for (i = 1; i <= NF; i++) { split($i, pair, ":"); sum[pair[1]] += pair[2] } } END { print sum["segs_out"] + 0, sum["data_segs_out"] + 0 }')
  echo -e "packets -$all\nbare_acks $((data - all))\nrelays:packets $all"
  awk '/^Tcp(Ext)?:/ { if ($2 ~ /^[A-Z]/) split($0, name); else for (i in name) count[name[i]] = $i }
    END { print "packets", count["OutSegs"]; print "bare_acks", count["OutSegs"] - count["TCPOrigDataSent"]; print "dials", count["ActiveOpens"] }' /proc/net/{snmp,netstat}
  for pid in "${pids[@]}"; do echo /proc/"$pid"/task/*/schedstat; done | xargs cat | awk '{ cpu += $1; runs += $3 } END { printf "cpu_us %d\nwake-ups %d\n", cpu / 1000, runs }'
  for pid in "${relays[@]}"; do cat /proc/"$pid"/task/*/schedstat; done | awk '{ cpu += $1 } END { printf "relays:cpu_us %d\n", cpu / 1000 }'
}

# count TITLE DIVISOR prints the growth of each counter in LENGTH seconds.
count() {
  { scrape && sample; } >"$work/before"
  sleep "$LENGTH"
  { sample && scrape; } >"$work/after"
  # Tracing slows the nodes, so it comes afterwards.
  perf stat -x' ' -e raw_syscalls:sys_enter -p "$(IFS=,; echo "${pids[*]}")" sleep 2 2>&1 |
    awk -v times="$LENGTH" '/sys_enter/ { printf "system_calls %d\n", $1 * times / 2 }' >>"$work/after" || true
  awk -v by=$(($2 * LENGTH)) '{ sum[$1] += FILENAME ~ /after$/ ? $2 : -$2 } END { for (name in sum) printf "%s=%.2f\n", name, sum[name] / by }' \
    "$work/before" "$work/after" | sort | xargs echo "$clusters of $size nodes, $1:"
}

start_load() {
  local i port end=$((WARMUP + LENGTH + 5)) events='[]'
  ((LOSS == 0)) || events="[{at_s: $end, do: \"pause\", racks: [1], for_s: $LOSS}]"
  # Trips of two steps reach their steady state within the warm-up.
  jq ".workers = $WORKERS * $size | .chore_workers = .workers | .trips[].steps = 2 | .events = $events
    | .warmup_s = $WARMUP | .duration_s = $end + 2 * $LOSS" "$(dirname "$0")/../workloads/fleet-secure.json" >"$work/fleet.json"
  for ((i = 0; i < clusters; i++)); do
    local through=()
    for port in $(seq $((6000 + i * RELAYS)) $((5999 + (i + 1) * RELAYS))); do
      "$bin/intentledger" relay --addr "$(members $i)" --listen "127.0.0.1:$port" >"$work/relay$port.log" 2>&1 &
      relays+=($!) through=(--relay "${through[1]:+${through[1]},}127.0.0.1:$port")
    done
    "$bin/wayfarer" run "$work/fleet.json" --addr "$(members $i)" "${through[@]}" --scale "$(jq -n "$RATE * $size / 6000")" --seed "$RANDOM" \
      --report "$work/report$i.json" >"$work/load$i.log" 2>&1 &
    generators+=($!)
  done
}

freeze_rack() {
  local i rack=()
  for ((i = 1; i < nodes; i += RACKS)); do rack+=("${pids[i]}"); done
  kill -STOP "${rack[@]}"
  sleep "$LOSS"
  kill -CONT "${rack[@]}"
}

start_clusters
sleep 5
count "idle, for each node and second" "$nodes"
generators=() status=0 began=$SECONDS
start_load
sleep "$WARMUP"
count "for each effect" $((RATE * nodes))
if ((LOSS > 0)); then
  until ((SECONDS >= began + WARMUP + LENGTH + 7)); do sleep 0.2; done
  freeze_rack
fi
for generator in "${generators[@]}"; do wait "$generator" || status=1; done
jq -sc '{effects_per_s: map(.effects_per_s) | add, p50: map(.ledger_wait.p50) | max, p99: map(.ledger_wait.p99) | max,
    fenced: map(.healthy_attempts_fenced) | add, serving_again_ms: map(.events[]?.serving_again_ms) | max, failures: map(.failures // []) | add}
  | map_values(if type == "number" then round else . end)' "$work"/report*.json
exit $status
