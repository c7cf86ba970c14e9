# TU1: a model that never calls finishes its step

Status: fixed in the adapters, and a limit in plain code.

A reviewer (a model) found it in the manual. Without `requires`, a model that said "Your room is booked" and made no call finished its step, and every retry was handed those words.

**Cause.** The adapters guessed that a step with no call needed none. Nothing in the run tells that from "Check-in is at three".

**Fix.** Every run of an agent must say what its step requires, if only `requires=[]`. Otherwise it is refused before it begins.
0.7.0 asked only when the model had made no call, and so missed a model that booked and forgot to pay.

Test: `test_a_run_must_say_what_its_step_is_for` in sdk/python/tests/test_agents.py.

**Why it stays in plain code.** A step that books and forgets to pay sends the same requests as the README's first program, which only books. The first must not finish, and the second must.
The same holds for a run that skips a call about which a guard has asked (TG12). A guard that gets a no may stop its call without telling the ledger, and that step must finish too.

`test/finds/clients/what_a_caller_leaves_unsaid.py TU1` shows what is left.
