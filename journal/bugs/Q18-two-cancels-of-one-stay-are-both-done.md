# Q18: two requests cancel one stay, and both are told done

Status: fixed.

The generator of whole trips, written by a model, found it in one of 15,000 (trip 535517002220). A traveller has two stays. One request plans to cancel the first and pay again, and
waits for an approval. Another does the same, and finishes. The first then went on, and was told "done" of a change that it had not made.

**Cause.** A cancel of an effect that had gone succeeded on any view.

**Fix.** It is STALE if another step cancelled the effect, and the view is from before the attempt and lacks that. So a resumed run's model hears of it, and chooses again.

Two requests that name one token and do not pause are still both told that it is cancelled. That is true, is what either order gives, and released SDKs count on it. The generator's
oracle has each cancel take away one stay whatever its token, so it could still flag such a trip.

Test: the last case of `testdata/scenarios/old_view.txt`, and test/model.
