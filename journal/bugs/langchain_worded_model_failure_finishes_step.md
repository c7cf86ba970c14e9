# A middleware's own apology finishes the step

Status: fixed.

A tester (a model) found it with `ModelRetryMiddleware(on_failure=...)`. The model was down after its booking, and "Please try again later" was stored for good, with the room unpaid.

**Cause.** The adapter knew that the framework had given up only by the default wording of its message.

**Fix.** A callback hears how each request to a model ends. If the last one failed, a closing message with no reason for stopping is no result.

Test: `test_an_apology_in_a_middlewares_own_words_is_no_result`.
