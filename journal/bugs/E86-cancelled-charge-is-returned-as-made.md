# E86: a charge that is being cancelled is returned as made

Status: fixed.

A developer (a model) found it while settling a contradiction in the manual. If a charge has cancel-on-loss and its room goes during its call, Go and TypeScript return it with no error, although it is being cancelled.
Python raises `NotPerformed`. In Go the step's finish is then STALE.

**Cause.** The two took any commit that was not refused for an effect that stands.

**Fix.** As Python does, they wait for the cancellation, and the call is then not performed. If the provider will not undo the effect, it is returned. The adapters and the MCP proxy make their calls through the same code.

Test: "a charge whose booking goes during its call is not returned as made" in `needs.txt`, and the next.
