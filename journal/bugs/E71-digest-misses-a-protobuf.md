# E71: the digest misses a protobuf

Status: fixed.

A tester (a model) found it while trying to break the fix of [E65](E65-digest-misses-the-same-arguments.md). A refused approval paid when it came again in a protobuf message, which the digest left out. It now takes the message's bytes.

That mechanism went with [P38](P38-stale-approval-passes-the-third-time.md)'s fix. Test: `test_an_approval_that_is_out_of_date_stays_so_however_it_comes_back`.
