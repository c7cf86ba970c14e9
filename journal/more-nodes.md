# What more nodes carry

This is not settled. It records one set of runs, and what to do next.

## The problem

In 0.6.0, 3 nodes of one core kept 3,000 effects/s from 200 workers within a p99 of 50 ms. Twelve kept only about 6,000 from 800 workers. The goal is 3.2 times, and 7 times on 30 nodes.
A model of the ledger's messages grew 7 to 10 times from 3 separate machines to 30, and showed that packets are the limit: sending through a home cost three quarters of the capacity.

## From 3 nodes to 12

`throughput.json` with TLS at 5cd969bd, for 16 s after a warm-up of 10, on a 32-core machine with one disk. There are 200 workers and one generator process for every three nodes. One run each, and all audits were clean.

| Nodes | Effects/s | p50, ms | p99 | CPU that the host withheld, s |
| --- | --- | --- | --- | --- |
| 3 | 3,100 | 41 | 226 | 66, for these three side by side |
| 3 | 5,800 | 87 | 301 | |
| 3 | 9,100 | 144 | 387 | |
| 12 | 12,300 | 29 | 114 | 66 |
| 12 | 19,300 | 43 | 127 | 17 |
| 12 | 29,800 | 109 | 322 | 19 |
| 12, with their data in memory | 19,300 | 15 | 57 | 2 |

**No run was within 50 ms, so there is no ratio.** Twelve nodes at 3.2 times the rate waited less than three did. That proves nothing, since the three small clusters shared the disk and the host's worst minute.

Two causes show:

- **The disk, probably.** Twelve logs sync to one device. Without it the median fell from 43 ms to 15. The host also withheld less during that run.
- **Workers take long to dial their leaders.** At 19,300 effects/s the median wait fell from about 130 ms to 40 over the first 15 s. That fits the dials, though we did not count them. In a crowd a leader is
  now dialled after [60 requests](mass-reconnect.md), where 0.6.0 took 10, so this phase has probably grown. Dialling after 15 requests within 10 s is written for Go, and has not been timed or kept.

## 300 nodes on one machine

`fleet-secure.json` at a twentieth of its rate, with trips of two steps, 2,000 workers and TLS. One of 8 racks, with 38 nodes, was frozen for 12 s, and 857 workers fell silent. One run.

No healthy attempt was fenced, and the audit of 8,808 effects named no violation. Every partition served within 1.9 s, and 99% of the 250 orphaned claims were resolved in 14.1 s.

**The run failed all the same,** because the generator was late, by 372 ms at the p99. The nodes took 24 of the 32 cores for 240 effects/s, and the host withheld 286 s. On 48 nodes a nearly idle one used 4 to 6% of a core,
so 300 leave little for any load. The generator's sampling of 300 processes also fell behind, which spoiled the report's series and its count of live attempts.

## The question for several machines

With a disk and cores for each node, is the rate of 30 nodes at least 7 times that of 3, and half that of the model? The limit is a p99 of 50 ms, or twice the model's calm one. One machine cannot say, since 12 nodes may fill its disk already.

It needs 30 machines of one core, and 10 of four for generators. The same machines give 3 and 12 nodes. For N nodes, each of N/3 generators runs this, with a warm-up of 30 s so that the dials are over:

    jq ".workers = 200 * $N / 3 | .warmup_s = 30" workloads/throughput.json > w.json
    wayfarer run w.json --addr ADDR,... --scale X --shard I/$((N / 3)) --start-at TIME --report I.json
    wayfarer merge [0-9].json
