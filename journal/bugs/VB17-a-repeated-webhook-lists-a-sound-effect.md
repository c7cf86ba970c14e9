# VB17: a repeated webhook lists a sound effect

Status: fixed.

A model reviewer found it by reading. A copy of a CONFIRMED came after the effect had ended, and listed it as CONTRADICTED.

**Cause.** A CONFIRMED that only agreed with the record was not remembered.

**Fix.** It is, at one small write.

**Test.** `confirmed_twice.txt` among the ledger's scenarios.
