# QC7: a saturated fleet with short leases stalls

Status: reproduced, traced and fixed in all three SDKs as [L204](L204-workers-do-not-recover.md). The first case has not been run again.

[The last independent check](../independent-check-0.7.md#what-failed-in-the-last-check) saw it once. A fleet offered 1,500 effects a second with leases of 2 s, under a fault about every 11 s.
It shared four cores with the nodes and their disks. It committed almost nothing for three minutes, and had not recovered 90 s after the last fault.
No effect was doubled or lost, but 81,029 healthy attempts were fenced and 65,380 steps did not finish.

**The first guess, which was only a part of the cause.** Each `Begin` outlasted its lease, and the retries kept the queue full. The generator was starved too, so the fault may lie there.
