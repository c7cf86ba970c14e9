"""Divides nodes' CPU profiles by cause: python3 bench/machines/causes.py PROFILE... It needs Go."""

import re
import subprocess
import sys
from collections import Counter

# A stack counts for the first cause that matches it.
CAUSES = {
    "The sampler's scrapes": r"prometheus|/metrics\.",
    "Garbage collection": r"gcBgMarkWorker|gcAssist|bgsweep|bgscavenge",
    "Sleeping and waking": r"runtime\.(schedule|mcall|wakep|futex|sysmon|exitsyscall|mstart)|Sleeper",
    "TLS handshakes": r"[hH]andshake",
    "Sending": r"TrySend|tls\.\(\*Conn\)\.Write|net\.\(\*conn\)\.Write",
    "The disk": r"/storage\.|pebble",
    "Judging": r"Replica\)\.Judge",
    "Receiving, in the kernel and TLS": r"syscall\..*socket\.\(\*Set\)|tls\.\(\*Conn\)\.Read|net\.\(\*conn\)\.Read",
    "Timers and meters": r"\)\.tick|readMeters|keepChecking|keepAlive",
    "Decoding, routing and Raft": r"/shard\.|/replica|/frontend\.|/wire\.",
    "The rest": "",
}

traces = subprocess.run(
    ["go", "tool", "pprof", "-traces", "-unit=ms", *sys.argv[1:]], capture_output=True, text=True, check=True
).stdout
times: Counter[str] = Counter()
for trace in re.split(r"-+\+-+\n", traces)[1:-1]:
    _, ms, stack = re.split(r"(\d+)ms ", trace, maxsplit=1)
    times[next(cause for cause, pattern in CAUSES.items() if re.search(pattern, stack, re.S))] += int(ms)
for cause in CAUSES:
    print(f"| {cause} | {times[cause] / times.total():.0%} |")
