"""waits.py NAME BEGAN ENDED SHARES: sums up the driver's lines between two Unix times, and the pacer's shares."""

import collections
import json
import sys

name, began, ended = sys.argv[1], float(sys.argv[2]), float(sys.argv[3])
shares = [float(share) for share in sys.argv[4].split()]
lines = [json.loads(line) for line in sys.stdin if line.endswith("\n")]
seconds = [line for line in lines if began < line["t"] <= ended]
counts: collections.Counter[int] = collections.Counter()
for second in seconds:
    counts.update({int(bucket): count for bucket, count in second["h"].items()})


def quantile_ms(share: float) -> float:
    left = share * counts.total()
    for bucket in sorted(counts):
        left -= counts[bucket]
        if left <= 0:
            return 1.05**bucket / 1000
    return 0


rate = counts.total() // max(len({int(second["t"]) for second in seconds}), 1)
print(
    f"{name}: {ended - began:.1f} s, {rate} effects/s,",
    f"p50 {quantile_ms(0.5):.1f}, p99 {quantile_ms(0.99):.1f}, most {quantile_ms(1):.0f} ms,",
    f"{sum(second['shed'] for second in seconds)} shed, {lines[-1]['odd']} wrong,",
    f"share {sum(shares) / max(len(shares), 1):.2f}",
)
