"""The operator finds' rig, with a room whose later calls a restore has forgotten."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "operator" / "lib"))
from moves import CONTROL, Cluster, Refused, b64, main, stamp, terms

__all__ = ["COLUMNS", "CONTROL", "Cluster", "Refused", "b64", "forgotten", "main", "stamp", "terms"]

COLUMNS = "token,id,purpose,of,key,amount,currency,status,task,step,kind"


def forgotten(lab, purpose):
    """The backup has a room of 300, but not its follow-up of 80. Returns the held cluster, the time and that token."""
    cluster = Cluster(lab, "a").init().shop()
    cluster.step("trip", "hotel", "H-1", "book", 300)
    cluster.back_up()
    since = stamp()
    token = cluster.step("trip", "change", "F-1", purpose, 80, {"key": "case-7"}, intent={"kind": "lodging"})
    return cluster.lose_and_restore(), since, token
