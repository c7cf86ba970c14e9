"""The rig of ../go-ts."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "go-ts" / "lib"))
from rig import CONTROL, Broken, main, until

__all__ = ["CONTROL", "Broken", "main", "until"]
