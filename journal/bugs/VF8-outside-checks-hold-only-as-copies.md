# VF8: outside checks hold only as changed copies

Status: not a bug.

The project's journal admitted this, and a model that read it listed it. [Each copy](../released-checks.md#the-outside-checks-at-070) takes an upgrade step of 0.7.0, and those were meant.

Two of the steps stand for faults that have their own files: OR5 and VB9. Of the copies, only [the workers' check](VF4-the-workers-check-follows-an-old-protocol.md) is in the repository.
