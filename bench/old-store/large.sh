#!/usr/bin/env bash
# Compares one node of two cores that holds 100 million tasks with a new one. It needs 28 cores to fill, and 55 GB in WORK.
#
#   WORK=/scratch bench/old-store/large.sh
set -uo pipefail
run=$(dirname "$0")/run.sh
export NODES=1 TASKS=${TASKS:-100000000}

NODE_CPUS=${FILL_CPUS:-0-19} CLIENT_CPUS=${FILLER_CPUS:-20-27} FILLERS=${FILLERS:-4} MEMORY=${FILL_MEMORY:-16GiB} "$run" fill compactions
# The first and the last peak follow a start at once, while the node has yet to read its tasks' names.
"$run" peak kill names peak new_peak peak new_peak peak new_peak reads peak kill peak
