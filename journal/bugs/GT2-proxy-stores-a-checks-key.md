# GT2: the proxy stores a check's `STRIPE_KEY` in claims

Status: fixed.

A reviewer (a model) read it in 0.6.0's manual. A claim stored each environment variable that its provider's check or cancel reads, unless the name was on a list of credentials' names.

**Fix.** The file says which variables are `stored` and which are `secret`, and one that is neither is refused at the start. A variable that is part of a task's name is stored anyway, and needs no entry. The list is deleted.

**Rejected.** Storing nothing by default would have another trip's proxy search with its own account, miss, and free the slot ([FA20](FA20-proxy-cancels-with-other-variables.md)).
Storing a digest would strand every chore when a key is rotated.

Claims of 0.6.0 keep what they stored. Rotate such a key.

Test: "a credential is not stored" in `test/mcp/inputs_test.go`.
