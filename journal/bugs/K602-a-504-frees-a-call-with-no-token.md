# K602: a 504 frees a call that went without its token

Status: fixed, within the limit of [PY4](PY4-tool-that-omits-its-token-is-charged-twice.md).

A model tester found it. A tool with no token booked at a lookup provider, and then got a 504, a reply cut short or SystemExit. The search missed, and the retry booked again.

**Cause.** Each SDK took any error but a timeout or a broken connection for the tool's own refusal.

**Fix.** No error's wording counts any more. See [PS1](PS1-a-call-with-no-token-is-made-twice.md), which has the test.
