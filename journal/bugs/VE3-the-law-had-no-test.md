# VE3: the manual's law had exceptions, and no test

Status: fixed.

The project's journal admitted this, and a model that read it listed it. RU32 to RU35 broke it, and the one test that compared a retry with its crash-free run had been removed.

**Fix.** [The call book](../call-book.md). Test: `TestAGeneratedRetryGetsItsFirstAnswersAndMovesNothing`.
