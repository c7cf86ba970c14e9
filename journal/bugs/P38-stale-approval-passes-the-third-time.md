# P38: a stale approval passes the third time

Status: open.

It is what the fix of [E68](E68-activity-that-need-not-ask-is-stale-for-ever.md) leaves, as its author (a model) saw. Under Temporal an approval that is out of date pays if two refusals of it are lost, or its workflow is reset twice.
One is enough if the approval is not among the activity's arguments.

**Tried.** [E46](E46-stale-approval-still-gets-through.md) refused it until an activity paused. That refused for ever one that has nothing to ask, since the SDK cannot see whether an activity holds an approval. To tell it would take a new parameter.

This bug's script and E68's test give the adapter the same activities with the same arguments, and want opposite answers. So no rule over what an activity is told can pass both.
Only the workflow's history shows whether a refusal arrived. A blocking activity has no client to read that with, and a workflow that has heard may still keep its approval.

Test: `test/known/run.py P38`.
