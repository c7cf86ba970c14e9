"""LangChain's `create_agent`: a room is booked, and a person rejects its charge under `HumanInTheLoopMiddleware`. The model makes two more
calls, and `SummarizationMiddleware` replaces the older messages. frameworks.md: a step does not finish until a rejected call is made good.
Right: the run is refused, as it is with no summary."""

import itertools
import uuid

import intentledger as il
from langchain.agents import create_agent
from langchain.agents.middleware import HumanInTheLoopMiddleware, SummarizationMiddleware
from langchain_core.language_models.fake_chat_models import GenericFakeChatModel
from langchain_core.messages import AIMessage
from langgraph.checkpoint.memory import InMemorySaver

from kit import answering, Paused, Shop, control, invoke, name, play, refused, serving, show, thread, verdict


class Scripted(GenericFakeChatModel):
    def bind_tools(self, *_, **__):
        return self


def calls(*tools):
    asked = [{"id": uuid.uuid4().hex, "name": tool, "args": {}} for tool in tools]
    return AIMessage("", tool_calls=asked, response_metadata={"finish_reason": "tool_calls"})


def tools_at(shop):
    @il.protect(provider=shop.name, intent=il.Intent("lodging"), name="book")
    def book(grant) -> str:
        """Book the room."""
        return shop.act(grant.token, "room")

    @il.protect(
        provider=shop.name,
        intent=il.Intent("payment"),
        needs=[il.Intent("lodging")],
        amount=300,
        name="pay",
        purpose="charge",
        currency="usd",
    )
    def pay(grant) -> str:
        """Pay for it."""
        return shop.act(grant.token, "charge", 300)

    def search() -> str:
        """Look for sights."""
        return "a castle"

    return [book, pay, search]


def scenario(label, *more):
    shop, config = Shop(label), thread()
    ledger = serving(shop.provider())
    model = Scripted(messages=iter([*map(calls, ["book", "pay", "search", "search"]), "All set."]))
    middleware = [HumanInTheLoopMiddleware({"pay": True}), *more]
    graph = create_agent(model, tools_at(shop), middleware=middleware, checkpointer=InMemorySaver())
    control(
        isinstance(invoke(ledger, graph, label, "trip", config=config), Paused), "the charge did not wait for a person"
    )
    got = invoke(ledger, graph, label, "trip", answering(graph, config, {"decisions": [{"type": "reject"}]}), config)
    return refused(
        got
    ), f"{shop.standing()} stands; the run gave {show(got)}; listed {ledger.get_task(name(label)).open}"


def main():
    control(*scenario("whole"))
    summaries = Scripted(messages=itertools.repeat("A summary."))
    verdict(*scenario("summarized", SummarizationMiddleware(summaries, trigger=("messages", 8), keep=("messages", 2))))


play(main)
