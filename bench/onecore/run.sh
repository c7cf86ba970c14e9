#!/bin/bash
# Four rigs side by side. $1 is the setting of the outage and the surge.
export STEPS=$PWD/bin/steps
t() { CORES=$(seq -s, $1 $(($1+5))) timeout 80 python3 bench/onecore/trial.py bin "${@:2}" >/tmp/rig$1.txt 2>&1; }
t 0 kind=steady rate=4500 exp=0,a,c,b,acb,acd &
t 8 kind=steady rate=2000 exp=0,a,c,b,acb,acd &
t 16 kind=outage exp=$1 &
t 24 kind=surge exp=$1 for=48 &
wait
for i in 0 8 16 24; do grep '^>' /tmp/rig$i.txt | cut -c3- || true; grep -q '^>' /tmp/rig$i.txt || tail -3 /tmp/rig$i.txt | cut -c1-200; done
