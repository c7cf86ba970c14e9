"""The operator finds' rig for one trip through a restore."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "operator"))
from lib.trips import CONTROL, Trip, check, main, rig, tool

__all__ = ["CONTROL", "Trip", "check", "main", "rig", "tool"]
