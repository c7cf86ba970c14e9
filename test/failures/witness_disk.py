"""A second disk for the nodes' witnesses, which loses its unsynced writes as theirs do."""

from rig import CORES, Node, arg

disk = Node(100, CORES[0], 64, ())  # Only its disk is used.
FLAGS = ["--witness", disk.disk] if arg("witness", 1) else []
