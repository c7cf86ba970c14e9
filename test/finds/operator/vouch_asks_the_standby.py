"""O606. `--addr` names the first cluster and then its standby, whose nodes have the same names. One node of the first is down, and
another has rebooted. `vouch` must list that node's risks, or fail. --control: `--addr` names only the first cluster."""

import time

from lib import moves


class Cluster(moves.Cluster):
    def start(self, *which):
        for i in which or range(3):
            super().start(i, flags=["--name", f"n{i}"])


def story(lab):
    lab.secure()
    first = Cluster(lab, "a").init().shop()
    standby = Cluster(lab, "b").stand_by(first)
    standby.follow(first)
    first.whole().kill(2)
    first.cut_power(0)
    first.start(0)
    time.sleep(10)
    addr = first.addr if moves.CONTROL else f"{first.addr},{standby.addr}"
    done = lab.run("vouch", "n0", "--accept-data-loss", "--addr", addr, check=False)
    time.sleep(10)
    if done.returncode == 0 and "has these risks" in first.cli("vouch", "n0", check=False).stdout:
        return f"n0 still waits, and vouch has exited with 0: {done.stdout.strip()}"


moves.main(story)
