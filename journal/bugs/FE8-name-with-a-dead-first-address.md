# FE8: name with a dead first address

Status: fixed.

An independent tester (a model) found it in d979f05. A client never got past a name's dead first address.

This is one instance of [a shared cause](causes.md#partial-failures), which has the fix.

Test: `test_a_name_whose_other_address_drops_every_packet_reaches_the_live_node` in `sdk/python/tests/test_connection.py`.
