# LE9: a test wants a span for no wait

Status: fixed.

`TestAClaimsWaitForItsAccountHasASpan` failed in CI, and in 4 of 24 more runs. A phase that takes no time gets no span. By the code, that is so when the task and its account have one leader, which answers in the same pass.

**Fix.** The test pays in 25 tasks, so that some have another leader. It demands the same span, and passed 24 of 24.
