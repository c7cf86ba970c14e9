"""LangGraph: one invocation of a graph is one attempt, and its tools are the effects."""

from ._run import Run, arun_graph, run_graph
from ._tools import cancel_any_effect, cancel_effect, keep_effect, tool_node

__all__ = ["Run", "arun_graph", "cancel_any_effect", "cancel_effect", "keep_effect", "run_graph", "tool_node"]
