# Y208: search hides a second match

Status: open. No fix has been tried.

A model tester found it. A confirmation number equals another customer's task name. Search opens that task, and says nothing of the other match.

**What is right.** Both matches.

It has no test yet.
