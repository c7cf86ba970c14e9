"""Which partition a name leads to, and which nodes hold it."""

import itertools

P1, P2, P3, P5, M = 11400714785074694791, 14029467366897019727, 1609587929392839161, 2870177450012600261, 2**64 - 1


def xxh64(name):
    """For names of under 8 bytes."""

    def turn(x, by):
        return (x << by | x >> 64 - by) & M

    data = name.encode()
    assert len(data) < 8
    h = P5 + len(data)
    if len(data) >= 4:
        h, data = (turn(h ^ int.from_bytes(data[:4], "little") * P1 & M, 23) * P2 + P3) & M, data[4:]
    for byte in data:
        h = turn(h ^ byte * P5 & M, 11) * P1 & M
    h = (h ^ h >> 33) * P2 & M
    h = (h ^ h >> 29) * P3 & M
    return h ^ h >> 32


def names_in(api, partition, prefix, count):
    routes = api.call("Stream/GetRoutes").routes
    names = (f"{prefix[0]}{i}" for i in itertools.count())

    def of(name):
        return [r for r in routes if int(r.first_hash or 0) <= xxh64(name)][-1].partition

    return list(itertools.islice((name for name in names if of(name) == partition), count))


def replicas(cluster):
    status = cluster.status()
    names = {node.member.id: node.member.name for node in status.nodes}
    return {g.partition or 0: {names[r.node] for r in g.replicas} for g in [status.directory, *status.partitions]}
