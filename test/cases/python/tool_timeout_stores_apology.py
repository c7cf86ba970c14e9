"""A framework's own timeout ends the wait for a charge, which lands a little later. The model is told of the timeout, says that
nothing was charged, and ends. The job runs again, and the bank is prompt by then.
Under Pydantic AI and the OpenAI Agents SDK, with async and blocking tools.
Right: one charge, and no run returns "not charged" as the step's result while it stands."""

import asyncio
import threading
import time
import uuid

import agents
import pydantic_ai
from agents.testing import ModelStep, ScriptedModel, assistant_message, function_call
from pydantic_ai.messages import ModelResponse, TextPart, ToolCallPart
from pydantic_ai.models.function import FunctionModel

import intentledger as il
from intentledger import openai_agents, pydantic_ai as for_pydantic

from kit import Shop, control, name, outcome, play, refused, serving, show, together, verdict

agents.set_tracing_disabled(True)


def scripted(*turns):
    """Each turn is a final text, a list of (tool name, arguments), or a function of all that it has heard."""

    def respond(call):
        items = [{"role": "user"}] if isinstance(call.input, str) else call.input
        answers = [str(item.get("output") or item.get("content")) for item in items]
        done = len({item["call_id"].split("-")[0] for item in items if item.get("type") == "function_call"} & own)
        said = turns[min(done, len(turns) - 1)]
        said = said(answers) if callable(said) else said
        if isinstance(said, str):
            return [assistant_message(said)]
        own.add(turn := uuid.uuid4().hex)
        return [function_call(tool, arguments, call_id=f"{turn}-{n}") for n, (tool, arguments) in enumerate(said)]

    own = set()
    return ScriptedModel([ModelStep.respond(respond)] * 40)


def conclusion(heard):
    return "Charged." if "receipt-1" in " ".join(heard) else "Sorry, not charged."


def scenario(setting):
    framework, style, slow = setting
    label = "-".join(map(str, setting))
    bank = Shop(label)
    serving(bank.provider())
    protect = il.protect(provider=bank.name, intent=il.Intent("payment"), purpose="charge", currency="usd", name="pay")

    @protect
    async def pay(grant) -> str:
        """Charge the card."""
        threading.Timer(slow, bank.act, (grant.token, "receipt-1", 5000)).start()
        await asyncio.sleep(slow)
        return "receipt-1"

    if style == "blocking":

        @protect
        def pay(grant) -> str:
            """Charge the card."""
            time.sleep(slow)
            return bank.act(grant.token, "receipt-1", 5000)

    def respond(messages, _):
        heard = [str(part.content) for message in messages if message.kind == "request" for part in message.parts]
        if len(messages) == 1:
            return ModelResponse([ToolCallPart("pay", {})])
        return ModelResponse([TextPart(conclusion(heard))])

    async def job():
        async with il.AsyncLedger() as ledger:
            if framework == "pydantic":
                run, agent = (
                    for_pydantic.run_agent,
                    pydantic_ai.Agent(FunctionModel(respond), tools=[pay], tool_timeout=3),
                )
            else:
                tools = openai_agents.agent_tools([agents.function_tool(pay, timeout=3)])
                run, agent = (
                    openai_agents.run_agent,
                    agents.Agent("cashier", model=scripted([("pay", {})], conclusion), tools=tools),
                )
            return (await run(ledger, agent, "Take the payment.", task=name(label), step="pay", requires=[])).result

    told = [outcome(lambda: asyncio.run(job()))]
    time.sleep(slow)
    slow = 0
    told.append(outcome(lambda: asyncio.run(job())))
    time.sleep(0.5)
    return [show(got) if refused(got) else got for got in told], bank.cents()


def main():
    kinds = [("pydantic", "async"), ("pydantic", "blocking"), ("openai", "async")]
    for seen in together(scenario, [(*kind, 0) for kind in kinds]):
        control(seen == (["Charged."] * 2, 5000), f"a prompt charge gave {show(seen)}")

    seen = dict(zip(kinds, together(scenario, [(*kind, 5) for kind in kinds]), strict=False))
    right = all(
        cents == 5000 and told[1] == "Charged." and "Sorry, not charged." not in told for told, cents in seen.values()
    )
    verdict(right, f"the two runs' results, and the cents charged: {seen}")


play(main)
