"""A secured cluster records a request, and is backed up.

Right: someone who has only the files cannot read the request. Wrong: it is in them as it was sent."""

from lib.rig import Lab, book_all, check, files, main


def scenario(binary):
    with Lab(binary, certs=True) as cluster:
        secret, backup = book_all(cluster.found(partitions=1), ["trip"], 32)["trip"], cluster.folder / "backup"
        code, said = cluster.cli("backup", "--addr", cluster.addrs[0], "--to", backup)
        check(code == 0, f"backup: {said}")
        cluster.stop()
        places = {"the backup": backup, "a data folder": cluster.nodes[0].data}
        if plain := [name for name, place in places.items() if any(secret in f.read_bytes() for f in files(place))]:
            return f"the request is in plain text in {' and in '.join(plain)}"


main(scenario)
