# A CI of 20 minutes

A run took 35 to 43 minutes on 32 cores, in three stages. The goal is 20, with no weaker check of the promises. [The limits on load](ci.md) beside tests with clocks still hold.

| Where the time went | Option | Result |
| --- | --- | --- |
| 132 planted bugs, each with a build of its own: 1,288 s beside the simulator | Move them to the sweeps | Rejected. They are what shows that the simulator has not gone blind. |
| | Build once, with every bug behind a switch | Chosen. All take 40 core-minutes. Four bugs that were tried both ways failed the same seed on the same check. |
| The simulator's 33,500 seeds | Run fewer | Rejected. At 0.19 core-seconds each, they take under four minutes. |
| | Make a seed cheaper | The profile is flat: no function has over 3%, and allocation has 17%. |
| Installs, linters and builds, inside the stages with clocks | Do them in the first stage | Chosen. They then use no idle cores, and disturb no cluster. |
| Eight old releases, each built with its profile | Build them without | Chosen. A profile makes the compiler build every library again. |
| Two stages with clocks: 14 and 7 minutes | One, of five chains | 11 minutes, but the cores were 80% busy for the first five. That leaves no room for a slow host. |
| | One, of four chains, with `test/backup` first | Chosen |

A bug is planted by giving its function a second body, so an edit must lie inside a function. One bug added a field, and now keeps that in a map.

My first runner gave each hunt four cores. Most bugs fail one of the first 50 seeds, but two needed about 3,000, and held up the stage for minutes. A hunt now takes every core after 200 seeds.

Three whole runs took 1,200, 1,190 and 1,470 s, with a partly warm Go cache. So the goal is not met reliably. The first stage had 540 to 860 s of that, and the first two runs' simulators stopped early. The cores are still about 75% busy in the first three minutes of the second.
