#!/bin/bash
set -e; mkdir -p bin; mv bench/timeline/instr /tmp/instr$$; python3 /tmp/instr$$/apply.py; go build -o bin/ ./cmd/intentledger ./cmd/wayfarer
[ -d /tmp/venv ] || { python3 -m venv /tmp/venv; /tmp/venv/bin/pip -q install numpy; }
# A virtual machine's host backs memory at its first use. Do that once, for both builds alike.
[ -e /tmp/backed ] || { touch /tmp/backed; for i in $(seq 24); do timeout 60 python3 -c "
import mmap,time
m=mmap.mmap(-1,2<<30,mmap.MAP_PRIVATE|mmap.MAP_ANONYMOUS); m.madvise(mmap.MADV_HUGEPAGE); m.madvise(23); time.sleep(15)" & done; wait; }
