# YK3: a search takes an unpaid record for done

Status: fixed.

A model tester had a bank answer `requires_action`. The search found that record, the agent was told `done`, and the goods were shipped.

**Cause.** A record was held to the rule's `declined` and `pending`, and not to its `done`.

**Fix.** A record that `done` rules out stays in doubt, unless the check itself reads that field.

**Test.** `TestARecordThatDoneRulesOutIsNoSuccess`.
