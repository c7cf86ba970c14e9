#!/bin/bash
# Four rigs side by side. The arguments are the settings of two outages and two surges.
export STEPS=$PWD/bin/steps
t() { CORES=$(seq -s, $1 $(($1+5))) timeout 80 python3 bench/onecore/trial.py bin "${@:2}" >/tmp/rig$1.txt 2>&1; }
t 0 kind=outage exp=$1 for=62 &
t 8 kind=outage exp=$2 for=62 &
t 16 kind=surge exp=$3 for=56 &
t 24 kind=surge exp=$4 for=56 &
wait
for i in 0 8 16 24; do grep '^>' /tmp/rig$i.txt | cut -c3- || true; grep -q '^>' /tmp/rig$i.txt || tail -3 /tmp/rig$i.txt | cut -c1-200; done
