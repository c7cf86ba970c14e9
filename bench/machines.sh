#!/usr/bin/env bash
# Runs a cluster, its load and its floor on separate machines, with TLS, and records where their time goes.
# Make certificates with `intentledger certs --dir certs HOST...`, copy them and the programs to each machine, and run there:
#
#   bench/machines.sh sample HOST,... PORT [PROGRAM...]  record this machine, and any programs of those names, until stop
#   bench/machines.sh nodes ADDR,... HOST FOLDER         start the nodes whose address is on HOST, on empty folders in FOLDER
#   bench/machines.sh init ADDR,...                      create the cluster, from any one machine
#   bench/machines.sh relay ADDR,... LISTEN              start a relay, which this machine's workers use until it is stopped
#   bench/machines.sh load ADDR,... I/N AT NAME FILE [EDIT]   be generator I of N for a workload, which jq's EDIT may change
#   bench/machines.sh freeze AT SECONDS                  freeze this machine's nodes for so long
#   bench/machines.sh profile AT SECONDS NAME            take the CPU profile of this machine's first node
#   bench/machines.sh floor-nodes ADDR,... HOST FOLDER   as nodes, for the program that FLOOR names
#   bench/machines.sh floor ADDR,... AT NAME FLAG...     be one of that program's generators
#   bench/machines.sh stop [PATTERN]                     end what was started here, or what has such a name, as node-*
#
# AT is a Unix time. Gather each machine's REPORTS folder under its host's name, and give them to bench/machines/table.py.
# Each node gets two cores, from FIRST_CORE on. The hosts are dealt to RACKS racks in turn. The floor makes replicas of
# three addresses in a row, so list one address of every host before the second of any.
# BIN, CERTS and REPORTS name folders. NODE_FLAGS go to the nodes, and INIT_FLAGS to init. It needs curl, jq and Python 3.
set -euo pipefail
BIN=${BIN:-bin} CERTS=${CERTS:-certs} REPORTS=${REPORTS:-.} FLOOR=${FLOOR:-scalefloor} RACKS=${RACKS:-3} FIRST_CORE=${FIRST_CORE:-0}
running=$REPORTS/running # A file for each process, with its id and any address.
profile_port_offset=100

note() { echo "$EPOCHREALTIME $*" >>"$REPORTS/events"; }

sleep_until() { sleep "$(jq -n "[$1 - now, 0] | max")"; }

# start NAME ADDR COMMAND...
start() {
  "${@:3}" >>"$REPORTS/$1.log" 2>&1 &
  echo "$! $2" >"$running/$1"
  note start "$1"
}

# each_here ADDR,... HOST FUNCTION calls it with each of the host's nodes: its index, its address and its cores.
each_here() {
  local addrs i core=$FIRST_CORE
  IFS=, read -ra addrs <<<"$1"
  for i in "${!addrs[@]}"; do
    [[ ${addrs[i]%:*} == "$2" ]] || continue
    "$3" "$i" "${addrs[i]}" "$core,$((core + 1))"
    core=$((core + 2))
  done
}

sample() { start sampler - python3 "$(dirname "$0")/machines/sample.py" "$REPORTS" "$@"; }

nodes() {
  local all=$1 host=$2 folder=$3 place
  place=$(tr , '\n' <<<"$all" | cut -d: -f1 | awk -v host="$host" '!seen[$0]++ { n++ } $0 == host && !found++ { print n - 1 }')
  one_node() {
    local name port=${2##*:}
    name=$(printf node-%03d "$1")
    # shellcheck disable=SC2086 # NODE_FLAGS may hold several.
    start "$name" "$2" taskset -c "$3" "$BIN/intentledger" node --data "$(mktemp -d -p "$folder")" --listen "0.0.0.0:$port" \
      --advertise "$2" --name "$name" --rack "r$((place % RACKS))" --join "$(cut -d, -f1-3 <<<"$all")" --certs "$CERTS/nodes/$host" \
      --log-format json --pprof "127.0.0.1:$((port + profile_port_offset))" ${NODE_FLAGS:-}
  }
  each_here "$all" "$host" one_node
}

init() {
  note init
  # shellcheck disable=SC2086
  "$BIN/intentledger" init --addr "${1%%,*}" --timeout 2m ${INIT_FLAGS:-}
  note founded
}

relay() { start relay - "$BIN/intentledger" relay --addr "$(cut -d, -f1-3 <<<"$1")" --listen "$2" && echo "$2" >"$REPORTS/relay"; }

load() {
  local name=load-$4.${2%/*} status=0 through=()
  [[ ! -e $running/relay ]] || through=(--relay "$(<"$REPORTS/relay")")
  jq "${6:-.}" "$5" >"$REPORTS/$4.workload"
  start "$name" - "$BIN/wayfarer" run "$REPORTS/$4.workload" --addr "$1" --seed "$3" --shard "$2" "${through[@]}" \
    --start-at "$(date -Iseconds -d "@$3")" --report "$REPORTS/$name.json"
  wait $! || status=$?
  rm -f "$running/$name"
  ((status == 0)) || tail -n 3 "$REPORTS/$name.log"
  return $status
}

ids() { (cd "$running" && compgen -G "$1" | xargs -r cut -d' ' -f1); }

freeze() {
  local nodes
  mapfile -t nodes < <(ids 'node-*')
  sleep_until "$1"
  kill -STOP "${nodes[@]}"
  note freeze
  sleep_until "$1 + $2"
  kill -CONT "${nodes[@]}"
  note thaw
}

profile() {
  local nodes=("$running"/node-*) addr
  read -r _ addr <"${nodes[0]}"
  sleep_until "$1"
  curl -fsS -m $(($2 + 10)) -o "$REPORTS/$3.pprof" "127.0.0.1:$((${addr##*:} + profile_port_offset))/debug/pprof/profile?seconds=$2"
}

floor-nodes() {
  local all=$1 folder=$3
  one_node() { start "floor-$1" - taskset -c "$3" "$FLOOR" -nodes "$all" -node "$1" -dir "$folder"; }
  each_here "$all" "$2" one_node
}

floor() {
  sleep_until "$2 - 6" # Its dials must end before the start.
  timeout 120 "$FLOOR" -nodes "$1" -start "$2" "${@:4}" >"$REPORTS/$3.floor"
}

stop() {
  local file id
  for file in "$running"/${1:-*}; do
    [[ -e $file ]] || continue
    read -r id _ <"$file"
    rm "$file"
    if [[ $file == */sampler ]]; then # It ends once its file has gone.
      timeout 5 tail --pid "$id" -s 0.1 -f /dev/null
    else
      kill -KILL "$id" 2>/dev/null || true
    fi
  done
}

case ${1:-} in
sample | nodes | init | relay | load | freeze | profile | floor-nodes | floor | stop)
  mkdir -p "$running"
  export INTENTLEDGER_CA=$CERTS/ca.crt INTENTLEDGER_KEY
  INTENTLEDGER_KEY=$(<"$CERTS/first.key")
  "$@"
  ;;
*) sed -n '2,/^set/s/^# \?//p' "$0" >&2 && exit 2 ;;
esac
