# H6: a member of a group ignores another that it needs

Status: fixed.

An independent tester, a model, found it. A fee that needs all lodging was granted beside a new room of its own group, on the old rooms alone.

Needs were looked up without the group. Such a member is now UNMET, as it is after the room's own grant. A claim in `dry.beside` does not do that, since it stands for a call
that will have been committed.

`internal/server/ledger/testdata/scenarios/one_by_one.txt` shows it, and failed before the fix. The caller must claim the fee once the room is committed.
