# TD5: a model's lone call is handed a cancelled effect

Status: fixed.

A model tester found it with two adapters. A model booked the Ritz and cancelled it, and the run died. The retry's model was briefed on that, asked for the Ritz, and was given the old receipt. It told its user so, before the Finish was refused.

**Cause.** The call book does not answer a turn, since a model means what it asks for now. But a lone call opens no turn, so the ledger took it for plain code's.

**Fix.** A claim states `by_model`.

**Tests.** The last case of `retrace.txt` among the ledger's scenarios, and "a model that asks again for what its step cancelled" in `test_agents.py` and `vercel.test.ts`.
