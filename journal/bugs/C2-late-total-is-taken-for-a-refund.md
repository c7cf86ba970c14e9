# C2: a late total is taken for a refund

Status: fixed.

An independent tester (a model) found it in 0.4.0, which caused it. An amendment only followed the price, and its total came by a webhook after a room had been added. Rooms of 350 were then priced at 250.

**Cause.** The total was compared with the price of its needs when it came, and not at the grant. The reverse held too: a true refund passed for none once a room of that amount had gone.

**Fix.** From level 4 the grant notes the price. Today's price counts too until the claim loses a base, so that a corrected amount of a room still does.

**Wrong guess.** The price cannot be worked out again from the claim's bases, since it forgets those that go.

**Cost.** One small fact for such an amendment. One from before level 4 is judged as before.

**Test.** Two cases in `late_words.txt`.
