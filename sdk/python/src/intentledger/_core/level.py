"""A node of this release refuses what its cluster's level does not allow yet.

A node of 0.6.0 would ignore such a field, and so take a refund for a repeat of its charge. So the SDK refuses instead.
"""

from .._gen.intentledger.v1 import ledger_pb as pb
from ..errors import Invalid

FULL_LEVEL = 5
"""The first at which every node knows all that this SDK can send."""
STRICT_LEVEL = 6
"""The first at which a question can hold a claim that no tool call makes."""


def refuse_old_node(begun: pb.BeginResponse) -> None:
    if begun.level < FULL_LEVEL:
        raise Invalid(
            "a step's input or approval, and a call's purpose, currency or accounts, need cluster level 5: "
            "finish the upgrade first"
        )
