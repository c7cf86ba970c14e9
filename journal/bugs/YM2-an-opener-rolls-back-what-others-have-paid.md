# YM2: a step rolls back what others have paid

Status: fixed.

A model tester found it. Ann's step rolled back its hold after Bob's had captured from it. His room stood unpaid and unlisted.

**Cause.** A step's cancel of its own sale waived it.

**Fix.** A sale with another step's keyed payment stays wanted.

**Test.** The scenarios in `shared_sales.txt`.
