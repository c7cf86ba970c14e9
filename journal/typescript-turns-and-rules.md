# The TypeScript SDK under the seven rules

## The problem

The SDK had its own name folding, overlap, `requires`, `if_differs`, repeats of amended effects, dry runs, advice and briefings. They
disagreed with the other SDKs': two swaps of one original cancelled the first one's room, and a subject with a backtick was refunded twice.
Its Vercel adapter had three more faults: a run that was cut short finished its step, a sub-agent's turn charged beside a refused booking, and a page
was told "Not done yet" of a charge that had been made.

The copies are gone. Without generated code the source went from 6,944 lines to 6,663, with the new work below included.

## Learning a sub-agent's turns

A tool can run an agent with the plain AI SDK, which the adapter never sees.

| Option | Outcome |
| --- | --- |
| Wrap the model | Not built. The adapter is not handed a sub-agent's model, so the default would stay unsafe. |
| Refuse every sub-agent | Not built. It is safe, and breaks programs that work. |
| Group calls by their arrival | Not built. It cannot see a sibling that was denied or had bad arguments, and those are the ones that matter. |
| The `ai:telemetry` diagnostics channel | Not built. A streamed model call's result there is the stream, and not its tool calls. |
| `registerTelemetry` | Chosen. Its hooks run in the tool call's async context, give the parsed calls, and can wrap each execution. |

The hooks say nothing of approvals. So in a sub-agent's turn, a protected call that has not started after 250 ms counts as denied. A sub-agent can
also switch the hooks off, replace them or hide their contents. A protected tool then gets a call id that the adapter does not know, and ends the run.
One that is wrapped in a closure gets no id, so that one combination is not caught.

## Telling the page of a call that waited

A call that waits for its sibling's approval is answered "not yet", and made on the resume. Its real answer went to the model through
`toModelOutput`, which `toUIMessageStream` does not use.

| Option | Outcome |
| --- | --- |
| Ask for an approval of every call in the turn | Not built. A stream settles each call's approval before the next call has arrived. |
| Rewrite the resumed messages, so that the AI SDK runs the call itself | Not built. It needs a forged approval, and a stored conversation would hold two results for one call. |
| Have the model ask again | Not built. The booking would come after its approved charge, so the turn would need approval for ever. |
| Put the late result into the stream | Chosen. The page replaces its "not yet", and a test shows that `responseMessages` gains no second result. |

## Prices that come from the needs

To ask for the needs before every claim that has any would cost a round trip, and a turn's dry run could then judge no charge's budget.
A function's `length` is wrong for default and rest parameters. So the function is first called with a `Basis` whose getters throw. Only if it
touches one is the claim priced from the ledger's answer.

An unknown amount is `NaN`. With `undefined`, the guide's own `totals.lodging ?? 0` would have charged nothing.

## The suspended machine

A lease's age is now the greater of the monotonic and the wall clock's counts. Only durations cross to the network thread, since the two threads
need not agree on the wall clock. The test gives a worker a monotonic clock that skips pauses, and stops it with its grant on the way. With the wall
clock taken out again, that worker made its call.

## What it costs

`npm run bench:vercel`, at a load average of about 130 on 32 cores: a turn of two calls of different kinds now adds 9.6 ms to 8.0 ms, where it had added
3.0 ms to 5.9 ms on a quieter day. The two calls no longer overlap, which is the point.

## Wrong guesses

- A test of tool timeouts used the AI SDK's `timeout.toolMs`, and once did not time out. Node 20 collects an `AbortSignal.timeout` that only an
  `AbortSignal.any` refers to, as a five-line program with a forced collection showed. The test now aborts by itself.
- The crash test's program followed the old guide, and met the new rules three times. Its failed debit is now listed, so the test expects exactly that entry.
  Its hotel confirms a room under an unchanged receipt, which now confirms nothing, so `Confirmed` was added. Its hotel cancels an amended room by one token, so it says `coversAmendments`.
- That test also found the drift guard too strict: a retry that chose another hotel could not amend the charge that its first attempt had amended.
