# M206: a replaced charge loses its share of a card

Status: fixed.

A model tester found it on real nodes. Another trip took the share, and the room stood unpaid.

**Cause.** It is the same bug as H204.

**Fix.** H204's file has it.

**Test.** That of H204, and `test/finds/run.py M206`.
