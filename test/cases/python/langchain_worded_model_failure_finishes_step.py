"""LangChain's `create_agent`: the model books a room, and is then down. `ModelRetryMiddleware` gives up, with a message that its `on_failure` words.
frameworks.md: a run has not ended normally if the framework gave up after a model's errors.
Right: the run is refused, as it is with the default wording, so that a retry pays."""

import uuid

import intentledger as il
from langchain.agents import create_agent
from langchain.agents.middleware import ModelRetryMiddleware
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


def scenario(label, **options):
    def goes_down():
        yield calls("book")
        raise ConnectionError("the model is down")

    shop = Shop(label)
    ledger, tools, middleware = (
        serving(shop.provider()),
        tools_at(shop),
        [ModelRetryMiddleware(max_retries=0, **options)],
    )
    scripts = goes_down(), iter([calls("book"), calls("pay"), "Done."])
    told = [
        invoke(ledger, create_agent(Scripted(messages=s), tools, middleware=middleware), label, "trip") for s in scripts
    ]
    return shop.standing() == [
        "room",
        "charge",
    ], f"{shop.standing()} stands; the run and its retry gave {list(map(show, told))}"


def main():
    control(*scenario("default"))
    verdict(*scenario("worded", on_failure=lambda error: "Please try again later."))


play(main)
