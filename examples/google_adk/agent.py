"""Runs a Google ADK agent with its protected calls in turns. Copy this file, and change it as you need."""

import uuid
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import Any

from google.adk.agents import LlmAgent
from google.adk.models import BaseLlm, LlmResponse
from google.adk.runners import InMemoryRunner
from google.adk.tools import BaseTool, ToolContext
from google.genai import types

from intentledger import Paused
from intentledger.turns import Call, Talk


async def run_adk(
    talk: Talk, model: str | BaseLlm, tools: Sequence[Any], request: str, needs_approval: Callable[[Call], bool]
) -> str:
    answers: dict[str, Any] = {}
    has_ended = False

    async def after_model(llm_response: LlmResponse, **_: object) -> LlmResponse | None:
        nonlocal has_ended
        if llm_response.partial:
            return None
        reason, content = llm_response.error_code or llm_response.finish_reason, llm_response.content
        if reason != types.FinishReason.STOP and (reason or not content or not content.parts):
            raise RuntimeError(f"the model was cut off: {reason or 'its answer is empty'}")
        names = {tool.name for tool in await agent.canonical_tools()}
        calls: list[Call] = []
        for asked in llm_response.get_function_calls():
            asked.id = asked.id or f"adk-{uuid.uuid4()}"
            args = (asked.args or {}) if asked.name in names else None  # A misspelt name stops the turn.
            calls.append({"id": asked.id, "name": asked.name or "", "args": args})
        has_ended = not calls
        if any(call["args"] is not None and needs_approval(call) for call in calls):
            with suppress(Paused):  # ADK would log it as a failure.
                await talk.pause(calls)
            return LlmResponse(content=types.ModelContent("A person has been asked."))
        answers.update(await talk.turn(calls))
        return None

    def before_tool(tool: BaseTool, tool_context: ToolContext, **_: object) -> dict[str, Any] | None:
        """The turn has made the protected calls. ADK makes the others."""
        call = tool_context.function_call_id or ""
        return {"result": answers.pop(call)} if call in answers else None

    agent = LlmAgent(
        name="agent", model=model, tools=list(tools), after_model_callback=after_model, before_tool_callback=before_tool
    )
    message = types.UserContent(f"{talk.briefing}\n\n{request}".strip())
    runner, said = InMemoryRunner(agent), ""
    session = await runner.session_service.create_session(app_name=runner.app_name, user_id="user")
    async for event in runner.run_async(user_id="user", session_id=session.id, new_message=message):
        if event.is_final_response() and event.content:
            said = "".join(part.text or "" for part in event.content.parts or [])
    if not has_ended:
        raise RuntimeError("the run stopped before the model had ended its work")
    return said
