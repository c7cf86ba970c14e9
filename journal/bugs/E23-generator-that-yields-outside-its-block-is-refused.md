# E23: parallel calls are refused in a generator that never yields inside its block

Status: fixed.

A tester (a model) found it while trying to break the fix of [P6](P6-streamed-job-charges-in-another-attempt.md), which caused it. `asyncio.gather` raised, and told the author not to do what they had not done.

Any generator's block counted as one that may be suspended. Now it does not if its source shows no `yield` in that `with` statement. With no source it still does.

Test: `test_a_job_that_yields_only_outside_its_block_may_start_tasks` in `sdk/python/tests/test_generators.py`.
