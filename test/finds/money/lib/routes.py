"""Finds names that belong to a chosen partition."""

import itertools
import json
import urllib.request

MASK = 2**64 - 1
P1, P2, P3, P4, P5 = 0x9E3779B185EBCA87, 0xC2B2AE3D27D4EB4F, 0x165667B19E3779F9, 0x85EBCA77C2B2AE63, 0x27D4EB2F165667C5


def xxh64(name):
    """Only for names of eight bytes."""

    def turned(n, bits):
        return (n << bits | n >> 64 - bits) & MASK

    h = (
        turned((P5 + 8) ^ turned(int.from_bytes(name.encode(), "little") * P2 & MASK, 31) * P1 & MASK, 27) * P1 + P4
    ) & MASK
    for bits, prime in (33, P2), (29, P3), (32, 1):
        h = (h ^ h >> bits) * prime & MASK
    return h


def layout(cluster):
    request = urllib.request.Request(
        f"http://{cluster.addrs[0]}/intentledger.v1.Stream/GetRoutes", b"{}", {"Content-Type": "application/json"}
    )
    return json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=10))


def names_in(routes, i):
    low, high = int(routes[i].get("firstHash", 0)), int(routes[i + 1]["firstHash"]) if i + 1 < len(routes) else 2**64
    return (name for n in itertools.count() if low <= xxh64(name := f"t{n:07}") < high)
