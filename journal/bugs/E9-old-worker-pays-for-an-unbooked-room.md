# E9: a worker of 0.2.0 resumes a newer pause, and pays for a room that is never booked

Status: fixed.

A tester (a model) found it in 0.3.0. A Vercel turn booked and paid, and the payment needed an approval. A new worker paused, and an old one resumed.
It charged the card, never made the held booking, and finished the step.

0.3.0 changed the pause's record and gave it a new key. 0.2.0 goes on if it finds no record. Python had the same cause under the OpenAI Agents SDK
and Pydantic AI: the old worker forgot the run's failures and its turn's order.

Both SDKs now journal each pause in the form of 0.2.0 too. That costs a second write for each pause, and in TypeScript a read. The old worker then does
all that it would after its own pause. It still knows no views, so it notices only the changes that 0.2.0 noticed. A record that made it refuse was
considered, but the model might then ask again for the payment alone.

Tests: "a pause is also journaled as release 0.2.0 reads it" in `sdk/typescript/test/resumes.test.ts`, and its like in `sdk/python/tests/test_old_pauses.py`.
Both fixes were also run against the real 0.2.0. LangGraph and Temporal were not tried in this direction.
