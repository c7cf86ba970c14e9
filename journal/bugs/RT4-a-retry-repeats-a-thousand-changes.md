# RT4: a retry repeats a thousand changes

Status: fixed.

The manual had it as a limit. Once a step had made 1,000 changes, its retry lost all of its first answers, and made the changes again.

**Cause.** A full call book answered nothing.

**Fix.** [A full book](../call-book.md#a-full-book) still answers, and the step's next change of its own work is refused with advice.

**Test.** `TestAStepIsRefusedTheChangeThatItsRetryCouldNotRepeat`.
