# Adapters for agent frameworks, and the briefing

A retried model learned of its predecessor's booking only by being refused. The OpenAI Agents SDK turned that refusal into
"An error occurred", and Pydantic AI raised it. In both a pause for approval returns like any result, so it finished the step.
The rules are in [frameworks.md](../docs/frameworks.md).

## Choices

**A briefed effect counts as kept at the finish.** The briefing says not to repeat what stands. A model that obeys makes
no claim, so its finish would be refused as Drift, and so would every retry's. The drift guard on new claims is unchanged.

**Doubts are checked before the briefing.** A worker that is killed after its booking leaves a claim in doubt, and a model
has no way to find out more. Its first protected call would wait for the same check.

**LangGraph's briefing opens the user's message.** As a message of its own it failed 45 of our 174 LangGraph tests, most because their
graph counts its messages to tell the first turn. Users' graphs may do the same. Within the user's message it failed one test, which
expects an unbriefed model to be refused. The cost falls on a graph that parses that message. Callbacks get only a copy of a model's
prompt, so LangGraph has no way to change a request alone, as the other two frameworks have.

**A turn pauses as a whole.** At first only the call that needed an approval waited. Tests written in review then made a wrong charge in five ways,
in both frameworks: beside a booking that awaited approval, and on a resume after the booking was denied, refused in the same turn, refused in an
earlier turn, or cancelled meanwhile. Nothing tells a charge from its booking unless it has `needs`, so all protected calls now pause,
in the framework's own way. A resume is a new attempt, so it renews the drift guard with a dry claim that differs.
A resumed turn keeps the model's order, since a booking that waited may be sold out. Other turns stay parallel.

**Memory is written at the pause, not at each call.** LangGraph can resume from any checkpoint, so its adapter journals each
call. The other two hand out their state at a pause. One decision there, keyed by a hash of the waiting calls, tells a resume
from a fresh run. A history saved at another point is treated as forgetful, which is the safe side. A write for each call was not built or timed.

**The OpenAI wrapper extends a private class.** A plain function as `on_invoke_tool` is the public way. But the framework
checks that a `needs_approval` function saw the arguments that the tool will get only for its own invoker, so `"5000"` could
pass a policy that looks for `5000`. A test holds that case.

**Pydantic AI gets `ToolFailed`, not `ModelRetry`.** A tool has one retry by default, so a second refusal would end the run.

**Payloads are quoted as stored.** Encoding them again would differ between languages in key order, spacing and numbers.

## Packaging

e2b 2.68.1 needs pyqwest below 0.16, and we needed 0.16. We use only its request and response types, so both are allowed, and
the tests pin 0.15. Asked for all five packages at once, pip falls back to crewai 1.6.1, with or without ours.

## The cost of a turn

The target was 1 ms a call. A turn of one call is near or under it, and a turn of two is not: 2.1 to 2.7 ms a call in Python and 1.0 in TypeScript,
after the dry claims were sent all at once and Python stopped polling for the turn's members. Skipping the dry round trip would let a charge go beside
a refused booking. Claiming the turn as one group would save it, but a group has one provider call and no replacements in the SDKs. That was not built.
