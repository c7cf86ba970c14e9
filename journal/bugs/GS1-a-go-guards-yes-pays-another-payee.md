# GS1: a Go guard's yes pays another payee

Status: fixed.

A `Before` paused about paying Ann 300. In the run with the yes it saw an approval, and let a call for Bob go.

**Fix.** A guard calls `client.Ask` in every run, which returns nil only for the call and the key that a person approved. `Pause` is invalid in a guard. See [the design](../go-callers-state-it.md#asking).

**Test.** `aYesIsForOneCallUnderOneKey` and `eachGuardOfAStepGetsItsOwnYes` in client, and `asking.txt` of the conformance scenarios.
