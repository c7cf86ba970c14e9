# R708: a tool raises other approved calls

Status: open. It came too late for a fix to be tried.

A model tester found it on real nodes. After a yes to 300, `grant.charged` can still name 900 for four kinds of call: a plain tool, a fallback with no guard, a later claim of a group, and one whose approval came only in `OpenTurn`.

**Cause.** `onAYes` marks none of those, so the fix of K704 does not judge them.

**Left to try.** Mark each grant that `refuseUnapproved` has judged, with the most that its yes covers.

**Test.** `test/finds/new-rules/tool_raises_other_approved_calls.py`.
