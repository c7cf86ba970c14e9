# Y207: search looks in one namespace without saying so

Status: open. No fix has been tried.

A model tester found it. With an operator's key of `*`, search for a confirmation number in another namespace than `default`: "No claim has" it.

**What is right.** The trip, or the name of the namespace that was searched.

It has no test yet.
