# new_setting_misses_far_nodes: far nodes grant under old settings

Status: fixed.

An earlier independent tester (a model) set `needs_token` on 24 nodes. Claims that followed at once were granted without it, and checks then made charges that tools had refused.

**Cause.** The answer waited only for the asked node's neighbours.

**Fix and cost.** Every partition logs the settings before the answer; see [provider-settings.md](../provider-settings.md).

**Test.** `TestAClaimThatFollowsAChangeAtOnceIsGrantedUnderIt`.
