# VE4: the README lacked open bugs

Status: fixed.

The project's journal admitted this, and a model that read it listed it. The README of 0.7.0 lacked eight open bugs, and four of those that it had were without a test.

**Cause.** Nothing compared the README with this folder.

**Fix.** A test does, and takes in the expected failures. It found known issues whose files said "fixed", and a file with no status. It does not demand an expected failure for each.

**Test.** `TestTheKnownIssuesAreTheJournalsOpenBugs`.
