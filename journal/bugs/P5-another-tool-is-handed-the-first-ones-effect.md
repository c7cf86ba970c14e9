# P5: another tool is handed the first one's effect

Status: fixed.

An independent tester (a model) found it in d979f05. `book_economy(flight)` and `book_business(flight)` name one slot at one provider, with no amount. The second passed for a repeat of the first.

**Cause.** The default request is the arguments alone.

**Fix.** A claim has a `tool` beside its request, whose hash a grant keeps from level 3 on. Two calls differ if both name a tool, and the names differ.
Python sends the function's name unless the tool has a `request`. If only the tool differs the two may still be the same thing, so the ledger
swaps and replaces nothing, and answers DIFFERS. Putting the name in the request was rejected: every retry across the upgrade would have differed, and checks would have sent it on.

**Cost.** Four bytes a claim. A retry through a tool that was renamed is refused as Differs, until the tool is given a `request`.

**What is left** is [P23](P23-tools-with-one-name-pass-for-each-other.md). Effects from before level 3 have no name. Nor can two functions with one name be told apart, or tools that have none.

**Tests.** `tools.txt`, and `test_another_tool_with_the_same_arguments_is_another_call`.
