"""A framework's pause or error in a tool's body is not taken for a mail that was sent."""

import agents
import pydantic_ai
import pytest
from langchain_core.tools import ToolException
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import START, MessagesState, StateGraph
from langgraph.types import Command, interrupt
from mcp.server.mcpserver.exceptions import ToolError
from pydantic_ai.exceptions import ModelHTTPError, ToolFailed
from scripted_agents import Pydantic

import intentledger as il
from intentledger.langgraph import run_graph

MAIL = il.Intent("email")


@pytest.fixture
def mailer(ledger, task):
    mailer = il.Provider(f"mail-of-{task}", if_unknown="assume_done")
    ledger.set_provider(mailer)
    return mailer


def is_left_to_a_person(ledger, task):
    return [(claim.state, claim.assumed) for claim in ledger.get_task(task).open] == [("in_doubt", False)]


@pytest.mark.parametrize(
    "error",
    [
        ToolFailed("no such address"),
        ToolException("no such address"),
        ToolError("no such address"),
        ModelHTTPError(503, "the writer"),
        agents.MaxTurnsExceeded("the writer gave up"),
    ],
    ids=lambda error: type(error).__name__,
)
def test_a_frameworks_error_is_not_assumed(ledger, task, mailer, error):
    def send(_):
        raise error

    with pytest.raises(il.Parked):
        ledger.step(task, "mail", patience=1).perform(MAIL, send, provider=mailer, request="Hello")
    assert is_left_to_a_person(ledger, task)


def test_a_mail_whose_tool_asks_its_model_to_retry_does_not_finish_the_step(ledger, task, mailer):
    @il.protect(provider=mailer, intent=MAIL, name="mail", if_differs="keep")
    def mail(grant: il.Grant, to: str) -> str:
        raise pydantic_ai.ModelRetry("no such address")

    with pytest.raises(il.Refused):
        Pydantic(task, False, [mail], [[("mail", {"to": "an"})], [("mail", {"to": "ann"})], "Sent."])(patience=1)
    assert is_left_to_a_person(ledger, task)


def test_nor_does_one_whose_tool_interrupts_its_graph(ledger, task, mailer):
    @il.protect(provider=mailer, intent=MAIL, name="mail")
    def mail(grant: il.Grant) -> str:
        return interrupt("Send it?")

    builder = StateGraph(MessagesState).add_node("mail", lambda _: mail() and {}).add_edge(START, "mail")
    graph, config = builder.compile(checkpointer=InMemorySaver()), {"configurable": {"thread_id": task}}
    step = {"task": task, "step": "mail", "requires": [MAIL], "patience": 1}
    (question,) = run_graph(ledger, graph, {"messages": []}, config, **step).interrupts
    with pytest.raises(il.Refused):
        run_graph(ledger, graph, Command(resume={question.id: True}), config, **step)
    assert is_left_to_a_person(ledger, task)
