#!/usr/bin/env bash
# Remakes cmd/intentledger/default.pgo, the CPU profile by which Go's compiler optimizes the program. It takes a minute,
# and needs curl, jq and five cores. PORT must end in 0. A stale profile only gains less. See journal/batched-peak.md.
set -euo pipefail
cd "$(dirname "$0")/.."
port=${PORT:-18300} work=$(mktemp -d)
trap 'jobs -p | xargs -r kill; wait; rm -rf "$work"' EXIT

# -trimpath keeps this machine's folders out of the profile.
go build -trimpath -buildvcs=false -pgo=off -o "$work/" ./cmd/intentledger ./cmd/wayfarer ./bench/old-store/driver

# sample NAME SECONDS profiles the three nodes.
sample() {
  curl -f --no-progress-meter --parallel --parallel-immediate -o "$work/$1#1.pprof" "127.0.0.1:[$((port + 10))-$((port + 12))]/debug/pprof/profile?seconds=$2"
}

fleet() {
  jq '.duration_s = 32 | .warmup_s = 8 | .events = [] | .workers = 400 | .chore_workers = 400 | .trips[].think_ms = [1000, 3000]' \
    workloads/fleet-secure.json >"$work/fleet.json"
  GOMAXPROCS=2 "$work/wayfarer" run "$work/fleet.json" --tls --scale 0.7 --node-cpus 0 --dir "$work" --base-port "$port" \
    --node-arg "--pprof=127.0.0.1:$((port / 10 + 1)){i}" >"$work/log" 2>&1 &
  sleep 10
  sample fleet 22
  kill $!
  wait
}

batched() {
  for n in 0 1 2; do
    GOMAXPROCS=2 "$work/intentledger" node --data "$work/n$n" --listen "127.0.0.1:$((port + 2 * n))" --name "n$n" --rack "r$n" \
      --pprof "127.0.0.1:$((port + 10 + n))" --join "127.0.0.1:$port,127.0.0.1:$((port + 2)),127.0.0.1:$((port + 4))" 2>>"$work/log" &
  done
  "$work/intentledger" init --addr "127.0.0.1:$port" >/dev/null
  GOGC=400 "$work/driver" load -port "$port" -nodes 3 -c 8000 -steps 5 -bytes 256 >/dev/null &
  sleep 2
  sample batched 8
}

fleet
batched
go -C "$work" tool pprof -proto -symbolize=none intentledger "$work"/*.pprof >"$work/merged" # That name replaces the program's path.
mv "$work/merged" cmd/intentledger/default.pgo
