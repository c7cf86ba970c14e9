"""Google ADK, with no adapter: two parallel agents under `AsyncLedger.run` each call their tool twice. The tools take ADK's
`tool_context: ToolContext`, which is another name for its class `Context`. python-sdk.md: the default request leaves out
the arguments "that a framework injects for one run".
Right: one effect each, and four answers. Or nothing is booked, and the error names the argument or `request=`."""

import asyncio

import intentledger as il
from google.adk.agents import LlmAgent, ParallelAgent
from google.adk.models import BaseLlm, LlmResponse
from google.adk.runners import InMemoryRunner
from google.adk.tools import ToolContext
from google.genai import types

from kit import Shop, control, name, outcome, play, refused, serving, show, verdict

BOOKED, ANSWERS = ["flight", "lodging"], ["flight", "flight", "lodging", "lodging"]


class CallsTwice(BaseLlm):
    """A scripted model, which is named after its tool."""

    async def generate_content_async(self, request, stream=False):
        answers = sum(bool(part.function_response) for content in request.contents for part in content.parts)
        call = types.Part.from_function_call(name=self.model, args={"city": "Lisbon"})
        yield LlmResponse(
            content=types.Content(role="model", parts=[call if answers < 2 else types.Part(text="Done.")])
        )


def scenario(trip, takes_context):
    shop = Shop(trip)
    serving(shop.provider())

    def agent(kind):
        async def book(grant, city: str) -> str:
            """Book it."""
            return shop.act(grant.token, kind)

        async def book_for_user(grant, city: str, tool_context: ToolContext) -> str:
            """Book it."""
            return shop.act(grant.token, kind)

        tool = il.protect(provider=shop.name, intent=il.Intent(kind), name="book")(
            book_for_user if takes_context else book
        )
        return LlmAgent(name=kind, model=CallsTwice(model=tool.__name__), tools=[tool])

    async def work(_):
        runner = InMemoryRunner(ParallelAgent(name="both", sub_agents=[agent(kind) for kind in BOOKED]))
        events = await runner.run_debug("Go ahead.", quiet=True)
        return sorted(answer.response["result"] for event in events for answer in event.get_function_responses())

    async def run():
        async with il.AsyncLedger() as ledger:
            return await ledger.run(name(trip), "trip", work)

    got = outcome(lambda: asyncio.run(run()))
    return sorted(shop.ever()), got


def main():
    booked, got = scenario("plain", False)
    control((booked, got) == (BOOKED, ANSWERS), f"tools with no context booked {booked}, and gave {show(got)}")
    booked, got = scenario("context", True)
    explained = refused(got) and not booked and any(word in repr(got) for word in ("tool_context", "request="))
    verdict((booked, got) == (BOOKED, ANSWERS) or explained, f"booked {booked}; told {show(got)}")


play(main)
