# XA8: bad input ends the stream that a relay's workers share

Status: open.

A model tester sent a relay 16 claims with long lists of numbers. The node ended the shared stream, and the other workers had to send their calls again. A half-sent request was still open after 25 s.

**Cause.** A frame is bounded by bytes and operations, but not by parts. A relay sets no time for a body.

**No fix has been tried.** Count parts in `link.pass`, and set read deadlines.

**Test.** `test/finds/relays/bad_input_at_a_relay.py`.
