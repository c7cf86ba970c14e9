# N615: a few turns still stop halfway

Status: open.

The generated test found it, on the rules alone. Of 40,000 random turns, 152 passed and were then refused. After N611 to N614, 6 did, and now 2 do. Of 200,000, 36 did and 22 do.

**Cause.** The dry run predicts the rules, and does not run them.

**Fixed.** `TestTurnsThatOnceStoppedHalfwayAreRefusedWhole` has seeds for each:

- `knowsPrice` counted the bookings that the turn had cancelled.
- `mayPayOldPrice` did not know that the turn had replaced a charge.
- A second equal charge passed as a repeat, although it needed more than the first, or the turn had cancelled the first's room.

**What is left**, of the 22:

- Eleven are a new charge after a refund or beside a change of price, which is then refused or comes to less. Most are CONFLICT, and ask for `net`. `refundsOfFalls` reads the history of falls, which a turn has yet to write.
- Seven are a retry's turn whose call is answered by the step's call book. Calls that name their turn never use the book, so this needs a client that sends only `CheckTurn`, as the test does.
- Three are a second equal charge that would replace the first. Refusing all of those was tried. It mended these, and refused 50 turns whose calls could be made, so it was taken back.
- One is a charge that is handed a sale whose room the turn has cancelled.

Making the calls on a copy of the task would end the class, and was not tried.

**Test.** `TestKnownN615ATurnPassesAndIsThenRefused`, with the seeds in `testdata/misjudged_turns.txt`.
