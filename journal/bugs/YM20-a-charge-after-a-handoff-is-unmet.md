# YM20: a charge after a handoff is Unmet

Status: fixed. It came with the fix of XM11, and 0.9.0 does not have it.

One of the project's cases showed it. A LangGraph model charges and hands over, so the charge's answer is dropped. The second agent charges another amount, and is told that it differs. One charge stood, as it should, but the step ended as `Unmet`.
The same went for a handoff of the OpenAI Agents SDK that filters out tool calls, and for a sub-agent that failed after its charge.

**Cause.** A model's second charge for one slot is owed until it keeps the first. The SDK did not know that this model never saw the first. TypeScript has no handoffs, and never keeps for a model what a refusal has shown.

**Fix.** The adapters note the calls whose answers were lost with their model. An effect that has answered only such calls counts as a retry's inherited one does.

A simpler rule was rejected: to ask whether the first answer is among the model's messages. A summary removes it too, and two sub-agents that pay Ann and Bob in one slot would finish without Bob.

**What is left.** The note survives a pause, and not a crash. A graph that resumes from a checkpoint after its handoff is `Unmet` until its model keeps the charge.

**Test.** `test_handoffs.py`, and the case `handoff_beside_call`.
