# H5: a strict group is granted beside an effect that it differs from

Status: fixed.

An independent tester, a model, found it. Any member of a group in an inherited effect's slot accounted for that effect, even a strict one that differed. One by one, the others were DRIFT.

A retry's group is now judged in two passes. The first learns which hand-overs account for their effects, and which put the attempt at odds.

`internal/server/ledger/testdata/scenarios/one_by_one.txt` shows it, and failed before the fix. The model in `test/model` now really makes the other members' hand-overs on a fork, and its seeded traffic has strict
members and members with needs. It had sent neither. It showed one difference that stays: a member can be STALE over an effect that another is handed, since its caller has not seen that yet.
