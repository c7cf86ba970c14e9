# TU1: a model that never calls finishes its step

Status: limit. Some of it is fixed, and the end of this file says why the rest cannot be.

A reviewer (a model) found it in the manual. Without `requires`, a model that said "Your room is booked" and made no call finished its step, and every retry was handed those words.

**Cause.** The adapters guessed that a step with no call needed none. Nothing in the run tells that from "Check-in is at three".

**Fix.** In just that case the caller must have said what the step requires, if only `requires=[]`. Otherwise the run is Unmet, with that advice.
Releasing the step in silence was rejected: its caller would still believe the words, and a second delivery could book what the first had called impossible.
A model that makes one call and skips another is caught only by `requires`.

**Cost.** A program of 0.6.0 whose model rightly has nothing to do is refused until it gives `requires=[]`. Generated trips met that with a payment step that had nothing to pay.
No narrower rule was found, since that run looks just like one whose model forgot to pay.

Test: `test_a_model_that_only_talks_finishes_a_step_only_if_it_may`.

**Why the rest stays.** A model that books and forgets to pay makes the same calls as one whose customer will pay in the next message. The first step must not finish, and the second must.

Having Python's adapters always ask for `requires` was built and run. It refused the fault-free paths of 2 of the 6 outside programs that were tried. A program that answers with `requires=[]` would keep the bug.

`test/finds/clients/what_a_caller_leaves_unsaid.py TU1` shows what is left.
