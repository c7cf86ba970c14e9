# one_name_for_all_nodes_stalls_on_frozen_node

Status: fixed.

An independent tester (a model) found it in d979f05. A client with one name for all nodes stayed with a frozen one.

This is one instance of [a shared cause](causes.md#partial-failures), which has the fix.

Test: `test_a_name_whose_other_address_is_frozen_reaches_the_live_node` in `sdk/python/tests/test_connection.py`.
