# RU27: the Vercel adapter has an overtaken step retried for ever

Status: fixed.

An independent tester (a model) found it. A paused turn would have swapped a room that a later step had booked meanwhile. Nothing was sent, but the resume ended as `unmet`, which a queue retries. Python's adapters end as Undone.

**Cause.** Every refusal with advice went to the model. `undone` now ends the run.

Test: `resumes.test.ts`.
