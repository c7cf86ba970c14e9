"""LangChain 1.7.2 lets a middleware say which calls of a turn must wait for others. Here the charge waits for the room. The agent also has
`ToolRetryMiddleware`. Nothing needs an approval, and nothing fails.
Right: one room and one charge, as with either middleware alone."""

import itertools
import uuid

import intentledger as il
from langchain.agents import create_agent
from langchain.agents.middleware import AgentMiddleware, ToolRetryMiddleware
from langchain_core.language_models.fake_chat_models import GenericFakeChatModel
from langchain_core.messages import AIMessage

from kit import Shop, control, invoke, play, serving, show, verdict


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


class InOrder(AgentMiddleware):
    def tool_call_dependencies(self, state, runtime, pending):
        return {later["id"]: [earlier["id"]] for earlier, later in itertools.pairwise(pending)}


def scenario(label, *middleware):
    shop, model = Shop(label), Scripted(messages=iter([calls("book", "pay"), "Done."]))
    got = invoke(serving(shop.provider()), create_agent(model, tools_at(shop), middleware=middleware), label, "trip")
    return shop.standing() == ["room", "charge"], f"{label}: {shop.standing()} stands; the run gave {show(got)}"


def main():
    control(hasattr(AgentMiddleware, "tool_call_dependencies"), "this needs langchain 1.7.2")
    control(*scenario("ordered", InOrder()))
    control(*scenario("retried", ToolRetryMiddleware()))
    verdict(*scenario("both", InOrder(), ToolRetryMiddleware()))


play(main)
