#!/usr/bin/env bash
# Fills a loopback cluster, and times its upkeep beside 6,000 effects/s.
#
#   WORK=/scratch bench/old-store/run.sh fill
#   WORK=/scratch bench/old-store/run.sh calm backup retention erasure incremental rebuild reads
#
# Each call starts the nodes on the folders that the last one left, and stops them at its end. It needs Linux, Go, Python 3,
# curl, twelve cores, and 35 GB in WORK for 20 million tasks. The other steps are settle, compactions, names, new_peak, interrupted, together, soak, peak, kill and search.
set -uo pipefail
cd "$(dirname "$0")/../.." || exit
: "${WORK:?set WORK to a scratch folder}" "${TASKS:=20000000}" "${FILLERS:=1}" "${NODES:=3}" "${MEMORY:=1GiB}" "${PORT:=18300}"
: "${NODE_CPUS:=0,1 2,3 4,5}" "${CLIENT_CPUS:=6,7}" "${JOB_CPUS:=8-11}" "${LEDGER:=$WORK/intentledger}"
: "${DUE:=1000000}" "${CLOSE_RATE:=15000}" "${LIMIT_S:=600}" "${SOAK_S:=1800}" "${RATE:=6000}" "${CALM_S:=15}" # A step is given up after LIMIT_S.
read -ra cpus <<<"$NODE_CPUS"
export INTENTLEDGER_ADDR=127.0.0.1:$PORT
mkdir -p "$WORK"
[ -x "$WORK/driver" ] || go build -o "$WORK/" ./cmd/intentledger ./bench/old-store/driver || exit
taskset -cp "$JOB_CPUS" $$ >/dev/null # The backup must not take its cores from the load, whose waits are the measure.
nodes=$(seq 0 $((NODES - 1))) last=$((NODES - 1)) pids=() steady=""

now() { date +%s.%3N; }
driver() { GOGC=400 "$WORK/driver" "$1" -port "$PORT" -nodes "$NODES" "${@:2}"; }
addr() { echo "127.0.0.1:$((PORT + 2 * $1))"; }
metric() { curl -s "$(addr "$1")/metrics" | awk -v name="intentledger_$2" '$1 == name { print $2 }'; }
megabytes() { du -sB1000000 "$1" 2>/dev/null | cut -f1; }
written_mb() { awk '$1 == "write_bytes:" { print int($2 / 1e6) }' "/proc/${pids[$1]}/io"; }
memory_mb() { awk -v field="${2:-VmRSS}:" '$1 == field { print int($2 / 1024) }' "/proc/${pids[$1]}/status"; }

start() { # start NODE [FLAG...]
	taskset -c "${cpus[$1]}" "$LEDGER" node --data "$WORK/n$1" --listen "$(addr "$1")" --name "n$1" --rack "r$1" --memory "$MEMORY" \
		--pprof "127.0.0.1:$((PORT + 50 + $1))" --join "$(for n in $nodes; do addr "$n"; done | paste -sd,)" "${@:2}" >>"$WORK/n$1.log" 2>&1 &
	pids[$1]=$!
}
stop() { kill -"${2:-TERM}" "${pids[$1]}" && wait "${pids[$1]}" 2>/dev/null; }
await() {
	local end=$((SECONDS + LIMIT_S))
	until "$@" >/dev/null 2>&1; do
		((SECONDS < end)) || { echo "gave up on: $*" && return 1; }
		sleep 0.25
	done
}
whole() { curl -sf "$(addr "$1")/readyz?whole"; }
restart_all() { for n in $nodes; do stop "$n"; start "$n" "$@"; await whole "$n"; done; }

# timed NAME COMMAND... prints how long it took, and what the load's effects met meanwhile.
timed() {
	local began sampler
	began=$(now)
	while sleep 0.5; do metric 0 job_time_ratio; done >"$WORK/shares" &
	sampler=$!
	"${@:2}"
	{ kill -KILL $sampler && wait $sampler; } 2>/dev/null # Just after the fork, a TERM would run the trap below.
	python3 bench/old-store/waits.py "$1" "$began" "$(now)" "$(cat "$WORK/shares")" <"$WORK/load.jsonl"
}
no_load() {
	[ -z "$steady" ] || { kill "$steady" && wait "$steady"; }
	steady=""
}
load() { # load FLAG...: in place of the last one.
	no_load
	load_from=$(date +%s%3N)000000
	GOGC=400 taskset -c "$CLIENT_CPUS" "$WORK/driver" load -port "$PORT" -nodes "$NODES" -from "$load_from" -d 24h "$@" >>"$WORK/load.jsonl" &
	steady=$!
	sleep 2
}
steady_load() { load -rate "$RATE" -steps 5 "$@"; }

back_up() {
	timeout "$LIMIT_S" "$LEDGER" backup --to "$WORK/backup" 2>&1 | grep Copied | tail -1 | cut -c1-70
}
close_oldest() { # They all fall due at the same moment, which is when it returns.
	local wait_s=$((DUE / CLOSE_RATE + 3)) began=$SECONDS
	first_due=$(cat "$WORK/closed" 2>/dev/null || echo 0)
	echo $((first_due + DUE)) >"$WORK/closed"
	driver close -from "$first_due" -n "$DUE" -c 256 -rate "$CLOSE_RATE" -retention "${wait_s}s" -together -d 1h >/dev/null
	sleep $((began + wait_s > SECONDS ? began + wait_s - SECONDS : 0))
}
none_has() { for n in $nodes; do [ "$(metric "$n" "$1")" = 0 ] || return; done; }
all_shrunk() { { none_has 'job_backlog{unit="tasks",work="retention"}' && [ "$(driver shrunk -from "$first_due" -n "$DUE")" = 100 ]; } || ! sleep 1; }
erased() { none_has erasure_owed_seconds; }
rounds() { grep -c 'erasing deleted payloads' "$WORK/n$last.log"; }
round_began() { (($(rounds) > $1)); }
wipe_last() { stop $last KILL; rm -r "$WORK/n$last"; start $last "$@"; }

do_fill() { # One driver cannot keep a large node busy, so FILLERS of them share the tasks.
	local each=$((TASKS / FILLERS)) fillers=() i
	for ((i = 0; i < FILLERS; i++)); do
		load -c "${IN_FLIGHT:-4000}" -from $((i * each)) -n "$each" -d "${FILL_S:-86400}s" "$@"
		fillers+=("$steady") steady=""
	done
	timed fill wait "${fillers[@]}"
	echo "a node's state has $(megabytes "$WORK/n0/state") MB, and it took $(memory_mb 0 VmHWM) MiB"
}
do_settle() { sleep "${SETTLE_S:-20}"; } # After a start, the nodes read their tasks' names.
writes_little() {
	local before
	before=$(written_mb 0)
	sleep 4 && (($(written_mb 0) - before < 80))
}
do_compactions() { timed compactions await writes_little; } # Those that a fast filling has left.
read_mb() { awk '$1 == "rchar:" { print int($2 / 1e6) }' "/proc/${pids[$1]}/io"; }
reads_little() { # Only writes make a node go on with its names.
	local before
	before=$(read_mb 0)
	for _ in 1 2 3; do driver load -from "$(date +%s%N)" -n 60 -c 60; done
	(($(read_mb 0) - before < 5))
}
do_names() { no_load && timed names await reads_little && echo "it has read $(read_mb 0) MB"; }
do_new_peak() { # That of a new store, on the same cores.
	no_load
	rm -rf "$WORK/new/n"?
	WORK=$WORK/new PORT=$((PORT + 100)) bench/old-store/run.sh peak | sed 's/^/new store: /'
}
do_calm() {
	local before
	before=$(written_mb $last)
	timed calm sleep "$CALM_S"
	echo "the last node wrote $((($(written_mb $last) - before) / CALM_S)) MB/s"
}
do_backup() { rm -rf "$WORK/backup" && timed backup back_up; }
do_incremental() { timed incremental back_up; } # After an erasure, the log is gone.
do_retention() { close_oldest && timed retention await all_shrunk; }
do_erasure() { # A round begins once the restarted nodes are warm, and the last tombstones are stored.
	local before owed
	owed=$(metric 0 erasure_owed_seconds) before=$(rounds)
	restart_all --erase-within "$((2 * (${owed%.*} + 25)))s"
	await round_began "$before"
	before=$(written_mb $last)
	timed erasure await erased
	echo "the last node wrote $(($(written_mb $last) - before)) MB, new work included, and keeps $(megabytes "$WORK/n$last/state") MB"
}
do_rebuild() {
	wipe_last
	timed rebuild await whole $last
	echo "its state has $(megabytes "$WORK/n$last/state") MB"
}
lose_senders() { sleep 10 && for n in 0 1; do stop $n KILL; start $n; done && await whole $last; }
do_interrupted() { # A rebuild whose senders are killed.
	: >"$WORK/n$last.log"
	wipe_last
	timed interrupted lose_senders
	echo "it began $(grep -c 'receiving a snapshot' "$WORK/n$last.log") snapshots, and installed $(grep -c 'installed a snapshot' "$WORK/n$last.log")"
}
all_at_once() {
	back_up &
	await all_shrunk && await whole $last && wait $!
}
do_together() { # The backup and the rebuild begin with the first round of erasure, 40 s into retention.
	rm -rf "$WORK/backup"
	restart_all --erase-within 80s
	close_oldest
	await round_began "$(rounds)"
	wipe_last --erase-within 80s
	timed together all_at_once
	timed "last erasure" await erased
}
do_soak() { # Tasks fall due as fast as they come, and a backup follows.
	local end=$((SECONDS + SOAK_S)) backup
	restart_all --erase-within 6m
	"$LEDGER" retention set 60s --span lodging=no-time --yes | head -2
	"$LEDGER" backup --to "$WORK/backup" --follow >"$WORK/backup.log" 2>&1 &
	backup=$!
	while ((SECONDS < end)); do
		timed soak sleep $((SOAK_S / 10))
		echo "  $(memory_mb 0) MiB; state $(megabytes "$WORK/n0/state") MB; $(metric 0 'job_backlog{unit="tasks",work="retention"}') due," \
			"$(metric 0 'job_done_total{unit="tasks",work="retention"}') closed; erasure owed $(metric 0 erasure_owed_seconds) s; backup $(megabytes "$WORK/backup") MB, $(grep -c Warning "$WORK/backup.log") warnings;" \
			"$(driver shrunk -from $((load_from + ($(date +%s) - load_from / 1000000000 - 100) * RATE / 5)) -n "$RATE")% of the tasks of 100 s ago have shrunk"
	done
	kill $backup
}
do_peak() { load -c 4000 && timed peak sleep "${PEAK_S:-30}" && steady_load && echo "it took $(memory_mb 0 VmHWM) MiB"; }
do_kill() { stop $last KILL; start $last; timed kill await whole $last; }
do_search() { # In place of fill. It needs Chromium, and npm ci in test/console.
	"$LEDGER" index on >/dev/null && "$LEDGER" feed --keep 24h >/dev/null && sleep 3
	date +%s%3N >"$WORK/filled_from"
	do_fill -findable && sleep 15 && steady_load && do_browse
}
do_browse() {
	(cd test/console && FROM_MS=$(cat "$WORK/filled_from") TASKS=$TASKS CLUSTER="{\"addrs\":[\"$(addr 0)\"]}" node --test-reporter=spec timing-search.js)
}
do_reads() {
	local closed
	closed=$(cat "$WORK/closed" 2>/dev/null || echo 0)
	driver read -from "$closed" -n $((TASKS - closed)) -c 32 -d 3s
}

trap '{ kill -KILL $steady; kill $(jobs -p); wait; } 2>/dev/null' EXIT
founded=$(ls "$WORK/n0" 2>/dev/null)
for n in $nodes; do start "$n"; done
[ -n "$founded" ] || "$LEDGER" init --partitions 12 --replicas "$NODES" >/dev/null
for n in $nodes; do await whole "$n"; done
: >"$WORK/load.jsonl"
for step in "$@"; do
	[ -n "$steady" ] || steady_load
	"do_$step"
done
