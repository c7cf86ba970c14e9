# X11: a run that the last SDK paused forgets its failed booking

Status: fixed.

A tester (a model) found it in 4eab22e. Under 0.2.0 a hotel declined, and the run paused for a flight's approval. After the upgrade it
resumed, and finished its step for good with no room.

The record of a pause had a new key and form, and the old one was never read. Any resume whose pause was not found withheld its
approvals, but started with no failures. A store that rewrites arguments had the same effect, with no upgrade.

Such a resume now takes up the latest pause, of either form, in which one of its call ids waited. It has no view, so its approvals stay void
and its effects must still stand, as in [X6](X6-resume-after-sdk-upgrade-charges-for-lost-room.md). If no id fits, it takes on the failures of
all the step's pauses. Pydantic AI and the OpenAI Agents SDK share `_adapter/pauses.py`, and Vercel has `agent/pause.ts`.

Tests: `sdk/python/tests/test_old_pauses.py` and `sdk/typescript/test/resumes.test.ts`. The cost is a needless `Unmet` where the failure was another
conversation's, or was a call with bad arguments in an old Python pause, which names no tool. A fresh run then finishes.
