# Y207: search looks in one namespace without saying so

Status: fixed.

A model tester found it. With an operator's key of `*`, search for a confirmation number in another namespace than `default`: "No claim has" it.

**What is right.** The trip, or the name of the namespace that was searched.

**Cause.** Tokens and names are sought in every namespace, and references in one.

**Fix.** The page names that namespace, and choosing another repeats the search there. A search that has failed no longer ends in "Nothing was found".

**Test.** `test/console/people.test.js`, in a browser.
