#!/bin/bash
# Runs both builds side by side, on 16 cores each, and swaps the cores from run to run.
[ $(basename $PWD) = start ] && exit 0
n=$(cat /tmp/n 2>/dev/null || echo 0); echo $((n+1)) > /tmp/n; c=(0-15 16-31); export SEED=$RANDOM
PORT=17000 taskset -c ${c[n%2]} env $A bench/timeline/run.sh ${BA:-../start}/bin $PWD/a >/dev/null 2>&1 &
sleep ${STAGGER:-0}
PORT=18000 taskset -c ${c[1-n%2]} env $B bench/timeline/run.sh bin $PWD/b >/dev/null 2>&1; wait
for r in a b; do /tmp/venv/bin/python bench/timeline/an.py $r brief; done
