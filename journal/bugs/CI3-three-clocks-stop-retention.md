# journal/bugs/CI3: three clocks that disagree stop retention for good

Status: fixed.

CI found it. After a restart with two wrong clocks of three, no closed task was ever erased.

**Cause.** O519's fix counted no time while the clocks were in doubt, and no late node could end that doubt.

**Fix.** The count stops only while a neighbour is unheard, and upkeep then goes by the middle clock. [CI4](CI4-three-clocks-stop-payments.md) does the same for accounts.

**Test.** Seed 12471 of the simulator.
