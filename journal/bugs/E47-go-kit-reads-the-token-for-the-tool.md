# E47: the Go kit reads the token for the tool

Status: fixed.

A tester (a model) found it in 0.4.0. A tool that never reads its token books twice after a real kill, and passed under the kit.

The kit read the token at every point. It now does so only at `BeforeCall`, as the manual says.

Test: `TestAToolThatNeverReadsItsTokenBooksTwice`.
