"""Arguments that a framework injects for one run, where there is no adapter for it."""

import pydantic
from mcp.server.mcpserver import Context as McpContext

import intentledger as il


class Context(pydantic.BaseModel):
    """An application's own model, which has the same name."""

    guest: str


def test_a_frameworks_context_stays_out_of_the_request_and_an_applications_does_not(ledger, task, hotel):
    @il.protect(provider=hotel.provider, intent=il.Intent("lodging"), name="book")
    def book(grant, theirs: McpContext, ours: Context):
        return hotel.book(grant)

    ledger.run(task, "book", lambda _: book(McpContext(), Context(guest="ann")))
    assert [claim.request for claim in ledger.effects(task)] == [{"ours": {"guest": "ann"}}]
