# E64: the digest harms an activity's arguments

Status: fixed.

A tester (a model) found it while trying to break the fix of [E46](E46-stale-approval-still-gets-through.md), which caused it before any release. Serializing the arguments used up an iterator in them, and copied all of a dataclass `self`.

The digest now only looks at plain values, containers and fields, and leaves `self` out.

Test: `test_an_activitys_arguments_reach_it_untouched`.
