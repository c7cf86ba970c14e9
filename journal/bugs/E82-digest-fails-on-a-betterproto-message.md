# E82: an activity with a betterproto argument fails in every try

Status: fixed.

A tester (a model) found it while trying to break the fix of [E71](E71-digest-misses-a-protobuf.md), which caused it before any release. Its `SerializeToString` takes no arguments.

A dataclass's or a model's fields are now read first.

That mechanism went with [P38](P38-stale-approval-passes-the-third-time.md)'s fix. Test: `test_an_approval_that_is_out_of_date_stays_so_however_it_comes_back`.
