#!/usr/bin/env bash
# Times steps of one call through each SDK and the JSON API: one caller and 64, with small and large payloads.
# It needs a cluster at $INTENTLEDGER_ADDR, the Python SDK installed, and `npm run build` in sdk/typescript.
# Its arguments go to each program: `--by run` times the same steps with ledger.run.
set -euo pipefail
cd "$(dirname "$0")/.."
go build -o bin/ ./bench/rate
for bytes in ${BYTES:-256 100000}; do
  for callers in ${CALLERS:-1 64}; do
    echo "== $callers callers, $bytes bytes"
    load=(--callers "$callers" --bytes "$bytes" "$@")
    bin/rate "${load[@]}"
    bin/rate --json "${load[@]}"
    python sdk/python/bench/rate.py "${load[@]}"
    node sdk/typescript/build/scripts/rate.js "${load[@]}"
  done
done
