# E82: an activity with a betterproto argument fails in every try

Status: fixed.

A tester (a model) found it while trying to break the fix of [E71](E71-digest-misses-a-protobuf.md), which caused it before any release. Its `SerializeToString` takes no arguments.

A dataclass's or a model's fields are now read first.

Test: `test_an_activity_that_need_not_ask_again_is_refused_only_twice`, with a stand-in for such a message.
