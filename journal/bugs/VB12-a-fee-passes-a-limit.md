# VB12: a fee or a late effect takes an account past its limit

Status: limit.

A model that read the manual and the journal of 0.7.0 listed it. A higher actual amount, a failed refund or an import can do the same, or take another task's exclusive slot. Each is listed.

**Why no fix is possible.** The provider has acted before the ledger hears of it, and nothing bounded the amount beforehand. Refusing the record would only make the account wrong.
