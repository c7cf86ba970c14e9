# E71: the digest misses a protobuf

Status: fixed.

A tester (a model) found it while trying to break the fix of [E65](E65-digest-misses-the-same-arguments.md). A refused approval paid when it came again in a protobuf message, which the digest left out. It now takes the message's bytes.

Test: `test_an_activity_that_need_not_ask_again_is_refused_only_twice`.
