"""Temporal: one try of an activity is one attempt, and the tools that it calls are the effects."""

from ._pause import Pause, approval_for, is_pause
from ._step import as_step

__all__ = ["Pause", "approval_for", "as_step", "is_pause"]
