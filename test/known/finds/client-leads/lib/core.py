"""The rig of ../rules."""

import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "rules" / "lib"))
import rig  # noqa: F401
