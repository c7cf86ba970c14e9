# J35: The level can rise while a node is down to be rolled back

Status: fixed.

The project's own journal admitted this, and a model that read it listed it. The directory's leader keeps a node's word for [1.5 s](../facts.md#the-level). If an upgraded
node died and the last one was upgraded within that time, the level rose, and the first could not start on the old release.

The leader now needs a word from each member that is no older than the first word of the last one. The level rises up to half a second later.

Test: `TestTheLevelStaysIfAMemberWentDownJustBeforeTheLastUpgrade` in `internal/rigs/sim`.
