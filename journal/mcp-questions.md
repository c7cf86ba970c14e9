# Passing an upstream's questions through the MCP proxy

The official conformance suite (0.1.16) has 40 active server checks. The Go SDK's conformance server passes all of
them. With nothing passed, five scenarios fail through the proxy: logging, sampling and three of elicitation.

## Who is offered what

- **Always offer the features.** Not built. An upstream that sees the elicitation capability may start to ask where it
  used to act, also in a cancellation that a proxy runs for another user's task. A "no" that is not an error would count
  as a booking under a file with no `declined`. Files that work today could break.
- **Name them in the file** (`pass`). Built first. All 40 checks then pass, but the default was not transparent.
- **Mirror the agent's capabilities, unless a chore can act.** Chosen as the default, and all 40 checks pass with it. The
  proxy reads the agent's first message before it starts the upstream. Mirroring everywhere was rejected on paper: after a "no" or a
  crash, an idempotent check at a proxy that offers no questions would make the call unasked. A cancel tool that asks would stall.

A "no" that is not an error no longer counts as a booking in either mode. The call goes to its check.

## One send

From revision 2026-07-28 a server asks by ending the call, and the client sends it again with the answer. That is a
second send under one token. With `pass`, the proxy therefore speaks 2025-11-25 or older on both sides. The cost is
that an upstream or agent which speaks only the newer revision cannot be used with `pass`.

## Late answers

A plain relay books twice. With the guards in `questions.go` taken out, the test's call timed out while the user
thought, the check freed the slot, a retry booked another hotel, and the user's "yes" then booked the first too. A
cancellation's question also reached the user. MCP does not say which call a question belongs to, so each is tied to
all calls in progress, and is withdrawn if the proxy gives up on any of them. One slow call can thus cost another its question.

A call that was given up on can still ask later, while another is in progress. Its answer then comes within
`timeout` of the question, which is why the guide adds that to `late_call_bound`. A file without `pass` was not
written with that in mind, so there the proxy passes no more questions once it has given up on a call.
