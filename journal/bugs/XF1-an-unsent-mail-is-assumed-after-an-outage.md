# XF1: an unsent mail is assumed after an outage

Status: fixed.

A model tester found it. Two nodes of three were down for 26 s, and the gateway refused 60 mails. Afterwards it answered 17 of them as assumed, and never sent them.

**Cause.** Their claims were in a leader's log, and committed once the majority was back. When their leases ended, the ledger took each grant for a call.

**Fix.** A client promises to mark its call's start, and such a grant is void until it has. A claim with no start on record is never assumed. [The design](../unsent-calls.md) has the options.

**Test.** `unsent_calls.txt` among the ledger's scenarios, and `TestAFaultAtEveryPoint`, at `assume_done`.
