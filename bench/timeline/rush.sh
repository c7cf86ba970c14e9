#!/bin/bash
# Runs two of four variants side by side, until just after the retries have arrived.
cd ../candidate; n=$(cat /tmp/n 2>/dev/null || echo 0); echo $((n+1)) > /tmp/n; export SEED=$RANDOM END=54
mkdir -p old hint both rare; cp ../start/bin/* old; cp ../start/bin/intentledger bin/wayfarer hint; cp bin/* both; cp bin/* rare
pairs=("old hint" "both rare" "hint both" "rare old" "both old" "rare hint"); c=(0-15 16-31); i=0
for v in ${pairs[n]}; do
  KEEP_ALIVE_MS=$([ $v = rare ] && echo 130 || echo 70) PORT=$((17000+1000*i)) taskset -c ${c[i]} bench/timeline/run.sh $v $PWD/run-$v >/dev/null 2>&1 & i=1
done; wait
for v in ${pairs[n]}; do echo $v; /tmp/venv/bin/python bench/timeline/an.py run-$v brief | tail -4; done
