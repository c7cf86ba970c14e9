# F206: limit changes with no record

Status: fixed.

An independent tester (a model) found it in b9761348. A caller who hung up changed a limit with no audit record.

**Cause.** The record is a second write, which ended with the caller. **Fix.** Both writes outlast the caller. If the node or the directory fails between them, the record still comes only with the account's next `SetAccount`.

**Test.** `TestALimitsChangeIsOnRecordThoughItsCallerHangsUp`.
