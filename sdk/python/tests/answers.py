"""A person's answer to whatever a graph has last asked."""

from typing import Any, NamedTuple

from langgraph.types import Command


class Answer(NamedTuple):
    value: Any
    update: Any = None


def addressed(given, questions):
    """Makes the Command that names the questions. Any other input stays as it is."""
    if not isinstance(given, Answer):
        return given
    assert questions, "nothing was asked"
    return Command(resume={question.id: given.value for question in questions}, update=given.update)


def answering(run):
    """Wraps a function that gives a Run. An Answer among its arguments goes to the latest questions that it gave."""
    questions = ()

    def run_with_names(*given, **options):
        nonlocal questions
        ran = run(*(addressed(one, questions) for one in given), **options)
        questions = ran.interrupts or questions
        return ran

    return run_with_names
