#!/bin/bash
# run.sh BIN OUT. AT, END, SEED, PORT, FLAGS, AUDIT; PROF=T profiles n0 for 8 s from T.
bin=$1 out=$2; rm -rf $out; mkdir -p $out; here=$(dirname $0); port=${PORT:-12000} AT=${AT:-45} END=${END:-76}
export TAIL_SHM=/dev/shm/timeline-$$; mkdir $TAIL_SHM
jq ".duration_s = $END | .warmup_s = 20 | .events[].at_s = $AT | .events[0].for_s = $END - $AT ${EDIT:-}" $here/../../workloads/fleet-secure.json > $out/fleet.json
GODEBUG=gctrace=1${GD:+,$GD} $bin/wayfarer run $out/fleet.json --tls --seed ${SEED:-1} --dir $out --keep --base-port $port --report $out/report.json --node-arg "--pprof=127.0.0.1:$((port/10+1)){i}" ${FLAGS:-} > $out/log 2>&1 &
w=$!
until [ -e $TAIL_SHM/go ]; do sleep 0.05; kill -0 $w || exit; done
pids=$(for f in $TAIL_SHM/n*.pid; do cut -d' ' -f1 $f; done); export out pids w
u=127.0.0.1:$((port+10))/debug/pprof
stat() { for p in $pids; do awk '{printf "%d %d ", $14+$15, $10}' /proc/$p/stat; awk '/VmHWM/{printf "%d ", $2/1024}' /proc/$p/status; done; curl -s "$u/heap?debug=1" | awk '/^# (TotalAlloc|Mallocs) /{printf "%s ", $4}'; echo; }
[ -n "${PROF:-}" ] && (sleep $PROF; curl -s "$u/allocs?gc=1" >$out/a0.pb; stat >$out/s0; curl -s "$u/profile?seconds=8" >$out/cpu.pb; curl -s "$u/heap?gc=1" >$out/a1.pb; stat >$out/s1) &
[ -n "${SIDE:-}" ] && bash -c "$SIDE" &
sleep $END; for p in $pids; do awk '{printf "cpu %.1f faults %dk ", ($14+$15)/100, $10/1000}' /proc/$p/stat; awk '/VmHWM/{printf "rss %d; ", $2/1024}' /proc/$p/status; done >$out/end; echo >>$out/end
if [ -z "${AUDIT:-}" ]; then sleep 2; kill -9 $w $pids; fi
wait 2>/dev/null
for f in $(find $out -maxdepth 3 -name '*.log' -path '*wayfarer-*'); do cp $f $out/$(echo ${f#$out/wayfarer-*/} | tr / _); done; rm -rf $out/wayfarer-*
for f in $TAIL_SHM/*.tl; do python3 -c "import sys;b=open('$f','rb').read().rstrip(b'\0');open('$out/$(basename $f)','wb').write(b+bytes(-len(b)%32))"; rm $f; done
mv $TAIL_SHM/* $out; rmdir $TAIL_SHM
