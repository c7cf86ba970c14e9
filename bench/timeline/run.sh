#!/bin/bash
# run.sh BIN OUT
bin=$1 out=$2; rm -rf $out; mkdir -p $out
export TAIL_SHM=/dev/shm/tail-$$; mkdir $TAIL_SHM
jq ".duration_s = ${END:-76} | .warmup_s = 30 | .events[].at_s = ${AT:-45} | .events[0].for_s = ${END:-76} - ${AT:-45}" ./workloads/fleet-secure.json > $out/fleet.json
export GODEBUG=gctrace=1${GD:+,$GD}
$bin/wayfarer run $out/fleet.json --tls --seed ${SEED:-$RANDOM} --dir $out --keep --base-port ${PORT:-17000} --report $out/report.json ${FLAGS:-} > $out/log 2>&1 &
w=$!
until [ -e $TAIL_SHM/go ]; do sleep 0.05; kill -0 $w || exit; done
pids=$(for f in $TAIL_SHM/n*.pid; do cut -d' ' -f1 $f; done); export out pids w
[ -n "${SIDE:-}" ] && bash -c "$SIDE" &
if [ -z "${AUDIT:-}" ]; then sleep $((${END:-76}+3)); kill -9 $w $pids; fi
wait $w; wait
for f in $(find $out -maxdepth 3 -name '*.log' -path '*wayfarer-*'); do cp $f $out/$(echo ${f#$out/wayfarer-*/} | tr / _); done; rm -rf $out/wayfarer-*
for f in $TAIL_SHM/*.tl; do python3 -c "import sys;b=open('$f','rb').read().rstrip(b'\0');open('$out/$(basename $f)','wb').write(b+bytes(-len(b)%32))"; rm $f; done
mv $TAIL_SHM/* $out; rmdir $TAIL_SHM
