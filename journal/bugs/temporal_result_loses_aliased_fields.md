# temporal_result_loses_aliased_fields

Status: fixed.

An independent tester (a model) found it in d979f05. A workflow lost the aliased fields of an activity's result.

The adapter stored the result in another form than Temporal reads. They now agree.

Test: `test_the_workflow_reads_a_result_as_it_would_without_the_adapter` in `sdk/python/tests/test_temporal.py`.
