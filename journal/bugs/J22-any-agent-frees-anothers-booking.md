# J22: Any agent key can free another agent's booking

Status: open.

The project's own manual admitted this, and a model that read it listed it. One role covers steps, chores and reports. So a leaked or misled agent can report
ENDED for any effect of its namespace, and a retry then books beside it. It can also fence any attempt, and state any finding.

**No fix keeps today's programs working.** The manual has a webhook's handler send `Report` with any agent key, from a process that has booked nothing and serves no provider. That is the very request that
the script wants refused. Trusting only keys that have polled would stop those handlers and no attacker, who can poll, or cancel the effect and answer its chore. A fix needs keys that are bound to
providers, which is a new feature. Agents that do not trust each other belong in different namespaces.

[any_agent_frees_anothers_booking.py](../../test/known/finds/admitted/any_agent_frees_anothers_booking.py) shows it on real nodes. It sends the report, and passes with a
reader's key.
