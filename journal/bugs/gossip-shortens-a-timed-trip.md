# A ping for news made a slow link look fast (WP1)

A node times its pings to judge whether its machine is slow. It took any answer for that of the timed ping. But it also pings for news of the directory,
and both timers run on the same tick. When that ping had left 10 ms earlier, a trip of 20 ms was timed as 10, which does not count as slow.

With 10 ms added to each of a node's links, it handed its leaderships over after 6 to 20 s, by the seed. The scene's one seed passed its limit of 8 s until a change to the log moved it.
My first guess, that timed pings overlapped each other, changed no figure. An answer now counts from the oldest ping of either kind, and all 20 seeds take 6.2 s.

`TestASickNodeHandsOverSendsItsClientsAwayAndReturnsOnTrial/round_trip` fails without the fix.
