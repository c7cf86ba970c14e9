# RW3: two functions of one name pass for each other in another process

Status: fixed.

A program has two plain Python tools named `book`, with one slot and equal arguments. An attempt called one and died. Its retry, in another process, called the other, and was handed the first one's receipt.

**Fix.** Each call sends a hash of where its function is defined, and those of the process's other functions of that name. The ledger has compared such variants since level 4.
A hash that the process does not know counts for nothing, so a tool that has moved is still the same tool.

**Limit.** If the retry's process has not defined the first function, it sends just what a moved tool does.

**Test.** `test_two_definitions_with_one_name_do_not_pass_for_each_other`.
