# Sites, and where the leaders are

## The problem

Up to 0.6.0 a site could only be called a rack. Five replicas then could not be spread over racks as well, and leaders were spread evenly. We measured three sites, each a network namespace, joined by a program that
delays and drops packets. Round trips were 30 ms (a to b), 55 ms (b to c) and 80 ms (a to c), with up to 3 ms of jitter and a loss of 0.1% each way. A step of four requests took 296, 296 and 394 ms at the median,
and no setting changed that. The promises held throughout, and a loss of up to 3% caused no election.

## Placement

| Option | |
| --- | --- |
| A rule for sites beside the rule for racks | The planner would need both in `repair`, `fill` and `balance`, and they can disagree. |
| Paths of any depth, such as region/zone/rack | Nobody has asked for a third level. |
| **One number, closeness** | Two replicas in one site count 8, and in one rack 9. The planner lowers the sum, as it lowered the count in a rack before. |

A node without a site counts its rack as one. A cluster without sites is therefore laid out exactly as before, which matters since founders work the first layout out again. Taking all such nodes for one site
would have moved replicas to and fro while an operator adds the flag node by node.

A rack is fixed when a node joins. A site follows the flag, or no running cluster could get sites.

## Leaders

The directory already lists each group's members in the order of their campaigns. So the planner only sorts them by site, and evens leaders out within the first. Elections did not change.
The order is in the directory and not in a flag, so it is the same everywhere and changes without restarts.

Three other rules had to give way. A busy node no longer hands a partition to a lighter one in a worse site. The leading site gets its partitions back however busy it is. And a stand-in from the second site keeps asking if the
third has won the election. A node whose disk is slow still hands over to any site.

## Results

With cubic, TLS and receipts of 1 KB, on five shared cores. Cells give the median step of four requests in ms, for each calm phase that began a run.

| | Steps a second | a | b | c |
| --- | --- | --- | --- | --- |
| Before | 1,470 | 355 | 349 | 521 |
| [Lanes](far-links.md), leaders everywhere | 2,050 | 314 | 318 | 407 |
| a leads, no lanes | 1,190 | 202 | 395 | 640 |
| **Both** | 1,660 to 1,750 | 160, 160, 158 | 321, 326, 315 | 570, 521, 509 |

A step of one call at a fencing provider took 82, 161 and 300 ms, at 1,590 a second. With two nodes in each site on the same five cores, four requests took 175 ms in a.

The far site pays for it, so a firm whose workers are everywhere should name no site.

## The distance that is left

| For four requests in a | ms |
| --- | --- |
| Round trips to b | 120 |
| Jitter. Packets keep their order, so a busy link gets nearly all 3 ms each way. | Up to 24 |
| Syncs, rounds, and the waits for five cores that also carry the network | About 15 |
