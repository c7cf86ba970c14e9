"""Pydantic AI: one run of an agent is one attempt, and its tools are the effects."""

from .._adapter.run import Run
from .._adapter.tools import cancel_any_effect, cancel_effect, keep_effect
from ._run import iter_agent, run_agent, stream_agent

__all__ = ["Run", "cancel_any_effect", "cancel_effect", "iter_agent", "keep_effect", "run_agent", "stream_agent"]
