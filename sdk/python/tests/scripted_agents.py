"""Agents of the real frameworks whose models follow a script, behind one interface.

A turn of a script is a list of calls, a final text, or a function of the tools' latest answers that gives one.
Each pause goes through JSON, as it would between two processes.
"""

import asyncio
import json

import agents
import pydantic_ai
from agents.testing import ModelStep, ScriptedModel, assistant_message, function_call
from pydantic_ai.messages import ModelMessagesTypeAdapter, ModelResponse, TextPart, ToolCallPart
from pydantic_ai.models.function import DeltaToolCall, FunctionModel

import intentledger as il
from intentledger import openai_agents as for_openai
from intentledger import pydantic_ai as for_pydantic

ASK = "Plan my trip."


class Scripted:
    repeats_ids = False

    def __init__(self, task, streamed, tools, script, approved=()):
        self.streamed, self.script = streamed, list(script)
        self.step = {"task": task, "step": "plan", "requires": []}
        self.step |= {"lease": 60, "patience": 10}  # So only a release lets a retry in.
        self.prompts, self.heard, self.events = [], [], []
        """For each turn, what the user's role had said and the answers to the turn before."""
        self.agent = self.build(tools, approved)

    def turn(self, prompts, answers):
        self.prompts.append(prompts)
        self.heard.append(answers)
        turn = self.script.pop(0)
        turn = turn(answers) if callable(turn) else turn
        # Some models number their calls afresh in each run, and some in each turn.
        number = 1 if self.repeats_ids else len(self.heard)
        return turn if isinstance(turn, str) else [(f"{number}-{i}", *call) for i, call in enumerate(turn)]

    def __call__(self, *resumed, **options):
        return asyncio.run(self.run(*resumed, **options))

    async def run(self, paused=None, answers=(), **options):
        async with il.AsyncLedger() as ledger:
            return await self.invoke(ledger, paused, answers, self.step | options)


class OpenAI(Scripted):
    Context, context_option, adapter = agents.RunContextWrapper, "context", for_openai

    def build(self, tools, approved):
        tools = [agents.function_tool(tool, needs_approval=tool.__name__ in approved) for tool in tools]
        model = ScriptedModel([ModelStep.respond(self.respond)] * 20)
        return agents.Agent("planner", model=model, tools=for_openai.agent_tools(tools))

    def respond(self, call):
        prompts = [item["content"] for item in call.input if item.get("role") == "user"]
        outputs = [item for item in call.input if item.get("type") == "function_call_output"]
        answers = [o["output"] for o in sorted(outputs, key=lambda o: o["call_id"]) if self.is_latest(o["call_id"])]
        turn = self.turn(prompts, answers)
        if isinstance(turn, str):
            return [assistant_message(turn)]
        return [function_call(name, args, call_id=call_id) for call_id, name, args in turn]

    def approvals_asked(self, paused):
        return len(paused.native.interruptions)

    def ids_asked(self, paused):
        return {item.call_id for item in paused.native.interruptions}

    def is_latest(self, call_id):
        return call_id.startswith(f"{len(self.heard)}-")

    async def invoke(self, ledger, paused, answers, options):
        given = ASK
        if paused is not None:
            given = await agents.RunState.from_string(self.agent, paused.native.to_state().to_string())
            for item, approved in zip(given.get_interruptions(), answers, strict=True):
                if approved is not None:
                    (given.approve if approved else given.reject)(item)
        on_event = self.events.append if self.streamed else None
        return await for_openai.run_agent(ledger, self.agent, given, on_event=on_event, **options)


class Pydantic(Scripted):
    Context, context_option, adapter = pydantic_ai.RunContext, "deps", for_pydantic

    def build(self, tools, approved):
        tools = [pydantic_ai.Tool(tool, requires_approval=tool.__name__ in approved) for tool in tools]
        model = FunctionModel(self.respond, stream_function=self.stream)
        return pydantic_ai.Agent(model, tools=tools, output_type=[str, pydantic_ai.DeferredToolRequests])

    def next_turn(self, messages):
        parts = [part for message in messages if message.kind == "request" for part in message.parts]
        prompts = [part.content for part in parts if part.part_kind == "user-prompt"]
        latest = [part for part in parts if getattr(part, "tool_call_id", "").startswith(f"{len(self.heard)}-")]
        return self.turn(prompts, [str(part.content) for part in sorted(latest, key=lambda p: p.tool_call_id)])

    async def respond(self, messages, _):
        turn = self.next_turn(messages)
        if isinstance(turn, str):
            return ModelResponse([TextPart(turn)])
        return ModelResponse([ToolCallPart(name, args, call_id) for call_id, name, args in turn])

    async def stream(self, messages, _):
        turn = self.next_turn(messages)
        if isinstance(turn, str):
            yield turn
            return
        for i, (call_id, name, args) in enumerate(turn):
            yield {i: DeltaToolCall(name, json.dumps(args), tool_call_id=call_id)}

    async def on_events(self, _, events):
        self.events += [event async for event in events]

    def approvals_asked(self, paused):
        return len(self.deferred.approvals)

    def ids_asked(self, paused):
        return {call.tool_call_id for call in self.deferred.approvals}

    async def invoke(self, ledger, paused, answers, options):
        if paused is None:
            return await self.start(ledger, ASK, options)
        waiting = [call.tool_call_id for call in self.deferred.approvals]
        results = pydantic_ai.DeferredToolResults(approvals=dict(zip(waiting, answers, strict=True)))
        history = ModelMessagesTypeAdapter.validate_json(paused.native.all_messages_json())
        return await self.start(ledger, None, options | {"message_history": history, "deferred_tool_results": results})

    async def start(self, ledger, prompt, options):
        handler = self.on_events if self.streamed else None
        run = await for_pydantic.run_agent(ledger, self.agent, prompt, event_stream_handler=handler, **options)
        if run.paused:
            self.deferred = run.native.output
        return run


class PydanticStream(Pydantic):
    async def start(self, ledger, prompt, options):
        async with for_pydantic.stream_agent(ledger, self.agent, prompt, **options) as run:
            if run.native is not None:
                self.events += [output async for output in run.native.stream_output()]
        if run.paused:
            self.deferred = await run.native.get_output()
        return run


class PydanticIter(Pydantic):
    async def start(self, ledger, prompt, options):
        async with for_pydantic.iter_agent(ledger, self.agent, prompt, **options) as run:
            if run.native is not None:
                self.events += [node async for node in run.native]
        if run.paused:
            self.deferred = run.native.result.output
        return run
