# SW1: tasks whose retention ends together stop new work

Status: fixed.

A tester (a model) closed 300,000 tasks with one end of retention. For 46 s three nodes finished 3% of the offered work, and all ran short of memory.

**Cause.** Each partition proposed 1,600 tombstones a second, exempt from shedding, without waiting for answers. One costs about 0.7 ms.

**Fix.** A partition has one page of 32 under way, in the class of background work. After a page it rests twice as long as the page took,
and a shard's partitions book their rests one after another. So upkeep takes a third of a shard at most, and less when other work delays it.

**Test.** `TestTasksThatFallDueTogetherAreShrunkAPageAtATime`, and `TestBackgroundWorkTakesAThirdOfTheTimeHoweverManyPartitionsHaveSome`.

**On a real node** of two cores and 1 GiB, with 4 million tasks of which 500,000 fell due together, under 6,000 effects a second: in one run of 40 s nothing was shed,
the slowest second finished 5,373 effects, and the p99 of each 5 s was 18 to 36 ms. 0.6.0 had stalled in both of the tester's runs. How long the backlog takes to clear was not measured.
