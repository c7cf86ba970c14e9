# G6: Python kit passes a double charge

Status: fixed.

An independent tester (a model) found it in d979f05. The Python testing kit passes an agent that charges twice after a real kill.

**Cause.** The crash was an exception, on which a checkpoint is saved. Go's kit unwound its run too, and ended its contexts.

**Fix.** A crashed run stays halted until the local ledger closes. Go's is frozen, and its connections are cut. Python's gives up its polls for chores. The test of that showed that an agent under Python's kit could not serve a provider at all, which is mended too.

**Cost.** The run keeps its locks and transactions, which a real kill would free. It is unwound in the end, since a halted thread of an executor would keep Python from exiting.

Tests: `test_a_crashed_run_is_not_unwound_until_the_ledger_closes`, `test_a_halted_run_that_serves_its_provider_takes_no_check`, `TestACrashedRunCleansNothingUp`.
