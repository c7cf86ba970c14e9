# L3: a group passes the drift guard

Status: fixed.

An independent tester, a model, found it, with a room and a charge in one group. It is [H5](H5-strict-group-is-granted-at-odds.md), which has the cause, the fix and the tests.
