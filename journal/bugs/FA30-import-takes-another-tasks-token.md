# FA30: an import takes another task's token

Status: fixed.

An independent tester (a model) imported a token that a claim of another task had. It was accepted, though the protocol said CONFLICT, because only the import's own task was searched.

**Fix.** At cluster level 2 the node first asks the partition that the token leads to. The import is refused, or is recorded and listed if the receipts
show two effects; [loose ends](../loose-ends.md) has the reasons. `TestAnImportWithAnotherTasksTokenIsRefusedOrListed` shows it.

**Limits.** A token that a task has from an import or from the first release does not lead to that task, and is not found there. That would need an index of
all tokens. Such claims [no longer disturb each other](L10-import-unlists-claim-of-other-namespace.md).

**Cost.** One more read, for an import whose token is not its own task's.
