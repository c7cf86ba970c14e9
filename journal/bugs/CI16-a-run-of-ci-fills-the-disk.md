# CI16: a run of CI leaves 7 GB behind, and the next fills the disk

Status: fixed.

In one whole run, five of the console's fifteen scripts failed together, most of their tests within 20 ms. The digest had room only for their names. That run began with 34 GB free.

**Cause.** Probably the disk. In the next run, which passed, the free space fell by 32 GB, and was lowest in the very seconds when the console's clusters started. Each node sets 164 MiB aside, and pytest kept the folders of all its nodes until three more runs had followed.

**Fix.** pytest deletes the folders of tests that pass. The digest gives the first four failures of a part, with their errors. The manual says how much room a run needs.

**Test.** The digest's examples. The disk has no test.
