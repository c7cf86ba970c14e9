# CP1: at high rates wayfarer stood still for longer than its leases

Status: fixed.

At 15,000 effects a second the fleet seemed to collapse, and 285 healthy attempts were fenced. **The generator was the cause.** It ran all 2,000 workers in one process,
and collected its garbage at 27 s, amid 70,000 running trips. That took 4 to 6 s, and a lease lasts 5. The nodes were right to fence workers that had been silent for so long.

These are single runs on nodes of two cores. The first two ran side by side.

| Offered, a second | Processes | Longest collection, s | Fenced | Carried |
| --: | --: | --: | --: | --: |
| 15,000 | 1 | 6.2 | 9,450 | 13,100 |
| 15,000 | 3 | 1.3 | 0 | 13,800 |
| 26,000 | 5 | 0.9 | 0 | 13,600 |

So at twice their limit the nodes shed new work, keep their rate and fence nobody. Every audit was clean. The rate was uneven, at 9,300 to 16,700 over 5 s, on a host that withheld 9% of its time.

**Fix.** A process carries at most 6,000 effects a second. It collects as early as its room allows, and not at all if the whole run fits.

**Tests.** `TestAFleetGetsTheProcessesThatItsConnectionsAndItsRateNeed` and `TestTheGeneratorDoesNotCollectIfTheWholeRunFitsItsRoom`.
