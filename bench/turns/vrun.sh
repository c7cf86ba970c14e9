#!/bin/bash
# vrun.sh BIN OUT: short trips, and a node lost at AT with no orphans.
export AT=${AT:-38} END=${END:-66}
EDIT='| .warmup_s = 10 | .trips[0,1].steps = [2,3] | .trips[].think_ms = [1500,4000] | .events = [.events[0]] '"${MORE:-}" $(dirname $0)/run.sh $1 $2
python3 $(dirname $0)/van.py $2
