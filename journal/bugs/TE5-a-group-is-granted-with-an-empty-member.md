# TE5: a group is granted with an empty answer for one member

Status: fixed.

A model tester found it in a record of real nodes. An exclusive member met an effect that was not exclusive, while another step's `add` on that was under way. `ClaimAll` granted the others, and gave that member nothing.

**Cause.** The test of a group's accounts heeded only one of the two refusals that a member's stakes can bring.

**Fix.** Any change of a member's ruling there refuses the group.

**Test.** `TestAGroupWaitsWholeForAnExclusiveRepeat`.
