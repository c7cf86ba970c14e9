# The MCP proxy

## Telling a retry from a second booking

An SDK's caller says where a step begins and ends. The proxy sees only single tool calls, and "book the 6th to the
8th" after "book the 3rd to the 6th" may be a second stay or a retry that moved the dates. I reasoned through these
options and built only the last.

| Option | Why not |
| --- | --- |
| A new step for each call | Slots still exclude each other, but the drift guard never applies, so shifted dates book twice. |
| One step for each intent, finished by its call | After a cancellation the step could never run again, and the same hole remains. |
| One step for each kind; the proxy remembers what it has told its agent, and lets a second booking through after that | A host can keep the session while it retries the model's turn. The proxy would then think that the model knows what it has forgotten. |
| Refuse once, and accept the same call if it comes again | Any loop that retries on an error gets through. |
| One step for each kind, never finished; one more effect must cite the token of the newest | Chosen. |

Only a model that has read the refusal can cite the token, and the proxy needs no memory. The price is a round trip
for a real second booking, and calls of one kind taking turns. A `step` with an exact id in it avoids both.

Cancelling first had a tool of the proxy's own in my plan. That would have needed the model to learn task names and
tokens, so the upstream's own cancel tool picks the effect instead.

My first draft passed on the upstream's success even when the commit had failed, and a decline even when the
ledger had not recorded it. Both are wrong after a pause: the success may be cancelled as a stray, and a check may
repeat the declined call. I saw this on rereading, before any test ran. Both now say "outcome unknown".

## Latency

The target was at most 3 ms over the Go SDK at the median. Small calls added 0.5 to 0.7 ms in every design. With
100 KB of text that has quotes and line breaks, a profile showed the time going into scanning the same JSON again
and again, most of it inside the MCP SDK. All runs were on 2 cores of a machine with a load average of 20 to 50.

| Design, each on top of the last | Added at 100 KB, ms |
| --- | --- |
| The SDK's stdio transport (commit 9efbebe) | 5.0, 5.1 |
| Less frequent garbage collection; the request is encoded while Begin is out | 4.3, 4.3 |
| A transport that reads lines | 2.5, 3.0 in two runs of 200; then 3.0, 3.5, 3.5 in three of 400 |
| The arguments go around the SDK's server | 2.4, 2.8, 2.5 |

The first two short runs of the line transport made me think that it was enough. It costs JSON-RPC batches, which
MCP has dropped since its version of June 2025.

## A test that failed

The test of a paused proxy sent SIGSTOP between the booking and its answer, and expected "outcome unknown". Its
first run got a success. I ran it 150 times, 30 at once, printing which epoch had committed. In 30 runs the first
epoch had, and the answer was a success; in 120 the second had, and it was "outcome unknown". So the signal had not
stopped the process before it committed, and the proxy was right each time. The test now waits until the process
has stopped, and expects the same as before.

## Other clients and files

The official Python SDK, 1.30 and 2.4, worked as agent and as upstream in all four pairings: a lost answer, a
refusal, a cancellation, a new booking and a resource. That was a run by hand, and is not among the tests.

Of 48 respellings of the sample configuration, 28 passed `--check` as the original does. The other 20 were refused
with the key or the line. Only the wording changed as a result: "must be of type int64" now speaks of a whole number.
