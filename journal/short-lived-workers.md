# A worker that lives for one step

Beside one silent node of three, such workers had a p99 of 261 ms for as long as it stayed silent, against 10 before. A third of them drew it as their first seed, and waited 250 ms before the next.
That turn is long on purpose: [a shorter one](rush.md) has a rush of new workers make a handshake at every node. The goal was 50 ms in all three SDKs.

## The design

A node's kernel accepts a connection however long its line of handshakes is. So a dial that has not connected says something that a slow handshake does not.

1. While no node is up, such a dial holds up the next for 10 ms, then 20, 40 and so on.
2. A distant client then connects to several nodes before the first has answered. So a dial that has connected says nothing until the last one's 250 ms are over. The others cost their nodes only an accept.

I first meant the first connection to cancel the other dials. On paper, a near node that accepts and then fails would cancel a far, healthy one for ever, so I did not build that.

A Go `Options.Dial` that takes over 10 ms gets those extra connections too. Wayfarer had modelled its queue of handshakes there, and had to move it.

## TypeScript

There a client's p99 was over 300 ms with no fault, since each started a thread and loaded its modules. A process's clients now share one thread, which stays for a minute after the last.
They share nothing else. In particular TLS sessions are kept by client, since no certificate is checked when one is resumed.

## Figures

Three nodes of one core with TLS, beside 1,000 effects a second, on a shared machine. Each step makes its own client in a process that lives on. One node drops all packets for 30 s, and the first 10 are left out.

| p99, ms | Steps a second | 0.8.0: calm; silent | Now: calm | Now: silent |
| --- | --- | --- | --- | --- |
| Go | 100 | 10; 261, on another day | 43, 27, 42 | 33, 34, 42 |
| Python | 30 | 46; 363 | 33, 29 | 47, 36 |
| TypeScript, with the dial alone | 5 | 398; 567 | 306 | 317 |
| TypeScript, with the shared thread | 5 | | 29 | 36 |

## What is left

| | ms |
| --- | --- |
| The silent seed's turn | 10 |
| A handshake, the routes, the upgrade and two writes | 12 to 20, at the median |
| A new Node process's first client, for its thread | About 200. An empty thread took 45. |
| A frozen process, whose kernel still accepts | 250 |
| A silent address behind a name that has several | 250 in TypeScript, and 3 s in Python, by the code |
