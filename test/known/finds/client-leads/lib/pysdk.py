"""The rig of ../python-mcp."""

import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "python-mcp" / "lib"))
import rig  # noqa: F401
