# C309: leading space makes json differ

Status: fixed.

An independent tester (a model) found it in b9761348. The same request after a line break cancelled a good room.

**Cause.** Only a text that began with a bracket was read as JSON. **Fix.** White space is skipped. Stored hashes of inputs still match.

**Test.** `TestWhiteSpaceBeforeJSONMakesNoOtherCallOrJob`.
