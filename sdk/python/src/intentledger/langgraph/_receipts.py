"""Stores the Command or ToolMessage that a protected tool returns, so that a retry gets the like of it."""

from collections.abc import Mapping
from typing import Any

from langchain_core.messages import BaseMessage, ToolMessage, message_to_dict, messages_from_dict
from langgraph.types import Command, Send

_COMMAND, _SEND, _MESSAGE = "langgraph.Command", "langgraph.Send", "langgraph.Message"
_THIS_CALL = "langgraph.ThisCall"  # Stands for the id of the tool call, which is new in every run.


def to_receipt(returned: Any, call_id: str | None) -> Any:
    parts = returned if isinstance(returned, list) else [returned]
    return _dump(returned, call_id) if any(isinstance(part, Command | ToolMessage) for part in parts) else returned


def _dump(value: Any, call_id: str | None) -> Any:
    if isinstance(value, Command):
        return {_COMMAND: _dump({"graph": value.graph, "update": value.update, "goto": value.goto}, call_id)}
    if isinstance(value, Send):
        return {_SEND: _dump([value.node, value.arg], call_id)}
    if isinstance(value, BaseMessage):
        return {_MESSAGE: _dump(message_to_dict(value), call_id)}
    if isinstance(value, Mapping):
        return {k: _THIS_CALL if (k, v) == ("tool_call_id", call_id) else _dump(v, call_id) for k, v in value.items()}
    return [_dump(part, call_id) for part in value] if isinstance(value, list | tuple) else value


def from_receipt(value: Any, call_id: str | None) -> Any:
    if isinstance(value, list):
        return [from_receipt(part, call_id) for part in value]
    if not isinstance(value, dict):
        return call_id if value == _THIS_CALL else value
    parts = {key: from_receipt(part, call_id) for key, part in value.items()}
    if parts.keys() == {_COMMAND}:
        return Command(**parts[_COMMAND])
    if parts.keys() == {_SEND}:
        return Send(*parts[_SEND])
    if parts.keys() == {_MESSAGE}:
        return messages_from_dict([parts[_MESSAGE]])[0]
    return parts
