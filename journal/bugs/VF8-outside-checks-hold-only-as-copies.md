# VF8: outside checks hold only as changed copies

Status: limit.

The project's journal admitted this, and a model that read it listed it. [Each copy](../released-checks.md#the-outside-checks-at-070) takes an upgrade step of 0.7.0.

Two of those steps stand for faults: OR5 and VB9, whose files show why the ledger cannot tell the cases apart. The others are meant. Only [the workers' check](VF4-the-workers-check-follows-an-old-protocol.md) was run again for this.
