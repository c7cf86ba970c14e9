# J22: Any agent key can free another agent's booking

Status: open.

The project's own journal or manual admitted this, and a model that read them listed it. One role covers steps, chores and reports. So a leaked or misled agent can report
ENDED for any effect of its namespace, and a retry then books beside it. It can also fence any attempt, and state any finding.

No fix was tried, since it needs new roles. Even then the ledger could not know that a permitted report is false.

[any_agent_frees_anothers_booking.py](../../test/known/finds/admitted/any_agent_frees_anothers_booking.py) shows it on real nodes. It sends the report, and passes with a
reader's key.
