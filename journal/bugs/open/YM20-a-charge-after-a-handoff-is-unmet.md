# YM20: a charge after a handoff is Unmet

Status: open. It came with the fix of XM11, and 0.9.0 does not have it.

A LangGraph model charges and hands over in one message, so the charge's answer is dropped. The second agent charges another amount, and is told that it differs. One charge stands, as it should, but the step ends as `Unmet` unless that model keeps the first.

**Cause.** A model's second charge for one slot is owed until it keeps the first. The SDK does not know that this model never saw the first.

**Tried.** Taking the rule back mends this, but a model that pays Ann and Bob in one slot could then finish without Bob, unlisted (XM11). The adapter should tell the attempt which answers were dropped.

**Test.** `test/cases/python/handoff_beside_call.py`.
