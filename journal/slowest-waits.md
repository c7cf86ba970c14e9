# The slowest waits of a fleet

## The problem

New work's p99 wait in `bench/fleet.sh` had not moved for three releases: 22 ms in calm and 56 after a rack's loss, against a floor of 3 and 4. So this entry begins with the slowest 1%, and their causes.

## Where the slowest 1% lie

A throwaway build logged every effect and request at its worker, and each node's collections, syncs, checkpoints and handshakes, on one clock. An effect belongs to the first cause below that overlaps its longest request.
These are four runs on a quiet machine, of 16 cores each.

| Share of the slowest 1%, in % | Calm | After the loss |
| --- | --- | --- |
| The failover's 0.4 s | | 17, 7, 11, 9 |
| A node's collection | 65, 52, 57, 93 | 66, 54, 50, 65 |
| The second of the retries and the new workers, and syncs of over 12 ms | 0, 0, 3, 1 | 14, 35, 35, 12 |
| A checkpoint | 2, 3, 2, 2 | 0, 3, 0, 13 |
| Nothing but four slow writes | 33, 45, 37, 4 | 2, 1, 3, 0 |
| **The p99, ms** | 24, 22, 26, 31 | 60, 74, 70, 85 |
