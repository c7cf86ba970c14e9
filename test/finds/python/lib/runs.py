"""Scripted agents of the OpenAI Agents SDK and of Pydantic AI. A pause travels between processes as text.

A turn is a final text, or a list of (tool, arguments). A delivery gives ("paused", the saved run), ("done", the result) or a Failed."""

import asyncio
import uuid

from desk import il, worker  # isort: skip

import agents
import pydantic_ai
from agents.testing import ModelStep, ScriptedModel, assistant_message, function_call
from intentledger import openai_agents, pydantic_ai as for_pydantic
from pydantic_ai.messages import ModelMessagesTypeAdapter, ModelResponse, TextPart, ToolCallPart
from pydantic_ai.models.function import FunctionModel

agents.set_tracing_disabled(True)


class Saved:
    def __init__(self, text, ids=()):
        self.text, self.ids = text, ids

    def __repr__(self):
        return "..."


class OpenAI:
    Context, context_option = agents.RunContextWrapper, "context"

    @staticmethod
    def job_of(ctx):
        return ctx.context

    @staticmethod
    def agent(turns, tools, approved=(), name="planner", **more):
        def respond(call):
            seen = [int(item["call_id"].split("-")[0]) for item in call.input if item.get("type") == "function_call"]
            at = max(seen, default=-1) + 1
            turn = turns[min(at, len(turns) - 1)]
            turn = (
                turn([i["output"] for i in call.input if i.get("type") == "function_call_output"])
                if callable(turn)
                else turn
            )
            if isinstance(turn, str):
                return [assistant_message(turn)]
            return [function_call(tool, args, call_id=f"{at}-{uuid.uuid4().hex}") for tool, args in turn]

        tools = [agents.function_tool(t, needs_approval=t in approved) if callable(t) else t for t in tools]
        model = ScriptedModel([ModelStep.respond(respond)] * 30)
        return agents.Agent(name, model=model, tools=openai_agents.agent_tools(tools), **more)

    @staticmethod
    def deliver(build, task, saved=None, answer=True, step="trip", **options):
        async def job():
            agent, given = build(), "Arrange my trip."
            if saved is not None:
                given = await agents.RunState.from_string(
                    agent, saved.text, context_override=options.pop("context", None)
                )
                for item in given.get_interruptions():
                    (given.approve if answer else given.reject)(item)
            run = await openai_agents.run_agent(il.AsyncLedger(), agent, given, task=task, step=step, **options)
            return ("paused", Saved(run.native.to_state().to_string())) if run.paused else ("done", run.result)

        return worker(lambda: asyncio.run(job()))


class Pydantic:
    Context, context_option = pydantic_ai.RunContext, "deps"

    @staticmethod
    def job_of(ctx):
        return ctx.deps

    @staticmethod
    def agent(turns, tools, approved=(), **more):
        async def respond(messages, _):
            turn = turns[min(sum(message.kind == "response" for message in messages), len(turns) - 1)]
            if callable(turn):
                turn = turn(
                    [
                        str(p.content)
                        for m in messages
                        if m.kind == "request"
                        for p in m.parts
                        if hasattr(p, "tool_call_id")
                    ]
                )
            if isinstance(turn, str):
                return ModelResponse([TextPart(turn)])
            return ModelResponse([ToolCallPart(tool, args, uuid.uuid4().hex) for tool, args in turn])

        tools = [pydantic_ai.Tool(tool, requires_approval=tool in approved) for tool in tools]
        return pydantic_ai.Agent(
            FunctionModel(respond), tools=tools, output_type=[str, pydantic_ai.DeferredToolRequests], **more
        )

    @staticmethod
    def deliver(build, task, saved=None, answer=True, step="trip", **options):
        async def job():
            if saved is not None:
                options["message_history"] = ModelMessagesTypeAdapter.validate_json(saved.text)
                options["deferred_tool_results"] = pydantic_ai.DeferredToolResults(
                    approvals=dict.fromkeys(saved.ids, answer)
                )
            prompt = "Arrange my trip." if saved is None else None
            run = await for_pydantic.run_agent(il.AsyncLedger(), build(), prompt, task=task, step=step, **options)
            if not run.paused:
                return "done", run.result
            return "paused", Saved(
                run.native.all_messages_json(), [call.tool_call_id for call in run.native.output.approvals]
            )

        return worker(lambda: asyncio.run(job()))


def is_paused(outcome):
    return isinstance(outcome, tuple) and outcome[0] == "paused"


def is_done(outcome):
    return isinstance(outcome, tuple) and outcome[0] == "done"
