# XU2: an imported charge counts in today's spending

Status: fixed.

A model tester imported a charge with a date 40 days back. It counted in the last hour, and not in its month.

**Cause.** An entry had only the time of its fact.

**Fix.** An entry and its event also have `made_at_ms`, for a call or a cancellation that was recorded with an earlier time, and sums go by that. `at_ms` stays, since it names an event and orders the feed. Events that a feed stored earlier keep their old date.

**Test.** `TestACallThatIsRecordedLaterCountsWhenItWasMade`.
