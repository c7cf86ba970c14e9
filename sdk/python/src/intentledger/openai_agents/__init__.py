"""The OpenAI Agents SDK: one run of an agent is one attempt, and its function tools are the effects."""

from .._adapter.run import Run
from .._adapter.tools import cancel_any_effect, cancel_effect, keep_effect
from ._run import run_agent
from ._tools import agent_tools

__all__ = ["Run", "agent_tools", "cancel_any_effect", "cancel_effect", "keep_effect", "run_agent"]
