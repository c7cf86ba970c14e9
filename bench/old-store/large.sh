#!/usr/bin/env bash
# Compares one node of two cores that holds 100 million tasks with a new one. It needs 28 cores to fill, and 50 GB in WORK.
#
#   WORK=/scratch bench/old-store/large.sh fill new old new old new old
set -uo pipefail
run=$(dirname "$0")/run.sh root=${WORK:?set WORK to a scratch folder}
export NODES=1 TASKS=${TASKS:-100000000} PEAK_S=${PEAK_S:-45} SETTLE_S=${SETTLE_S:-40} NODE_CPUS=${NODE_CPUS:-0,1}

for step in "$@"; do
	case $step in
	fill)
		WORK=$root/old NODE_CPUS=${FILL_CPUS:-0-19} CLIENT_CPUS=${FILLER_CPUS:-20-27} FILLERS=${FILLERS:-4} MEMORY=${FILL_MEMORY:-16GiB} "$run" fill compactions
		;;
	new)
		rm -rf "$root/new/n0"
		WORK=$root/new "$run" peak
		;;
	old) # The second peak follows the kill at once, while the node has yet to read its tasks' names.
		WORK=$root/old "$run" settle peak kill peak reads
		;;
	esac
done
