"""What the scripts of this folder share: the rig of ../replicas/lib, and a few calls."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "replicas" / "lib"))
import rewound  # noqa: F401
from case import CONTROL, Lab, Refused, eventually, groups, holders, new_id, now, play, say, settled, wipe, within  # noqa: F401
from fleet import granted, room, why  # noqa: F401
from harness import check, together  # noqa: F401
from rewound import calm, run  # noqa: F401

ONE_LOOP = ["--shards", "1"]


def tool(cluster, *args, at=None, **how):
    """(exit code, output) of a command."""
    return cluster.cli(*map(str, args), "--addr", (at or cluster.nodes[0]).addr, **how)


def book(api, task, receipt=b"ok"):
    return api.book(api.begin(task, "hotel").attempt, room("Alice"), receipt=receipt, finish=True)


def tokens(api, task):
    """Those of a task's effects, or None if it cannot be read."""
    try:
        return [effect.claim.token for effect in api.once("ListEffects", task=task).effects]
    except Refused:
        return None
