#!/usr/bin/env bash
# Records what the first release makes of random commands, for this package's tests to compare with.
#
#   record.sh SOURCE OUT RUNS
#
# SOURCE is a copy of the first release's tree, to which the recorder's files are added.
# The recordings beside this script have 8 runs.
set -euo pipefail
source=$1 out=$(realpath "$2") runs=$3
cp -r "$(dirname "$0")"/recorder/. "$source/internal"
cd "$source"
for part in ledger directory; do
  go test "./internal/$part" -count 1 -timeout 0 -run '^TestRecord$' -to "$out/$part.gob.gz" -runs "$runs"
done
