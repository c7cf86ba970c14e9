# The TypeScript SDK on the ledger's turns and rules

## Problem

Release 0.6.0 ordered calls in two places. `agent/turn.ts` sorted a model's turn into waves. `precedence.ts` and `line.ts` ranked a retry's parallel calls in seven ranks, with a
dry run for each call and a sleep of 50 ms. A charge that arrived 51 ms before its booking passed (E38). An approval was a saved view in a decision, which the client compared.

## What the client still does

| Job | Why the ledger cannot |
| --- | --- |
| Gathers a turn: it waits for each tool to ask or to end | Only the process sees a guard run. |
| Says that an open-ended tool has ended | The ledger sees one claim, and not whether another follows. |
| Fails a queued call that all running ones wait for, after 2 s | With `toolCallConcurrency: 1` the framework never starts it. |
| Holds a call behind an earlier change of what it needs | The change may still be in its guard. |
| Keeps a briefed effect when the model goes on to pay | Only the adapter knows what its model was told. |

## Options for a retry's parallel calls

| Order | Result |
| --- | --- |
| None: the ledger refuses money while a booking is owed | Two tests failed. A deposit, which has no needs and is not of the kind `payment`, passed the guarded hotel call beside it. |
| Wait only until the ledger has answered a change | Two conformance scenarios failed. A repeated charge was handed over while its room was being swapped. |
| Calls that bear on what is owed go first, and a change holds its dependents until it ends (chosen) | All pass, with no timer and no dry run. |

## Wrong guesses

A tool whose ask was unknown went last in its turn, so a charge overtook a sub-agent that was slow to book. A sub-agent's first ask now stands for its tool, and the turn waits for
any tool that the model put before a protected call.

One test approved a pause after it had denied the same pause. A denial is now stored, so the test asks again.
