# J33: Going back to the first release loses what was written since the upgrade

Status: open.

The manual admits this, and a model that read it listed it.

No fix is possible in this code. Going back runs the first release's program on copies from before the upgrade. Neither holds anything that a later release wrote, and that program has
no hold to ask for. The manual says to stop the agents first, and to reconcile with the providers.

Shown on real nodes by [going_back_to_first_release_books_again.py](../../test/known/finds/admitted/going_back_to_first_release_books_again.py). It passes if the room was
booked before the upgrade.
