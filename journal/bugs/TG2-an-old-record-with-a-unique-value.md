# TG2: a search by a unique value found an earlier call's record

Status: fixed. No release had it.

An API went on listing what had been cancelled. An effect was made, cancelled and asked for again, and that call was lost. The check found the old record, and the agent was told that it was done.
With `ended`, an old cancelled or declined record voided a call that had worked, and its retry made a second. The MCP proxy had the same check.

**Fix.** If another claim of the task could have left the record, a person decides. The claims come from the task's history, which has the void ones too.

**Test.** `TestAnOldRecordWithTheUniqueValueDecidesNothing`.
