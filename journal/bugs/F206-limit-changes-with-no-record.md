# F206: limit changes with no record

Status: fixed.

An independent tester (a model) found it in b9761348. A caller who hung up changed a limit with no audit record.

**Cause.** The record is a second write, which ended with the caller. **Fix.** Both writes outlast the caller. The node or the directory may also fail between them. So from level 6 the request is recorded first, as "asked for, and perhaps made", and the change's record takes that one's place. No limit changes while the directory is down.

**Test.** `TestALimitsChangeIsOnRecordThoughItsCallerHangsUp`, `TestALimitsChangeIsOnRecordBeforeItIsMade` and `test/finds/admitted/limit_changes_while_the_directory_is_down.py`.
