# XG12: a credential replaces a list

Status: fixed.

A model tester posted a JSON list to an API that takes its key in the body. Only the key was sent, and the agent was told `done`.

**Cause.** A list was taken for an empty object.

**Fix.** A list has no place for the key, so it is refused.

**Test.** `TestAListHasNoPlaceForACredential`.
