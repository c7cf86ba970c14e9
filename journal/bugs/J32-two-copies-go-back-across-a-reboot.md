# J32: Two copies of a write go back in time across a reboot

Status: open.

The manual admits this, and a model that read it listed it. The write is forgotten with no warning, and its slot can be granted again.

No fix is possible within the nodes. Take two runs. In the first, C loses power, and A and B lose it a moment later. In the second, C loses power, A and B are copied at that later moment,
they acknowledge a write, and then they reboot with the copies. All three disks are the same in both runs, byte for byte, and no witness is left. The first run is an ordinary power
cut, after which the cluster must serve by itself. So it serves in the second too.

I looked for evidence in the cases where C ran on, and found none that is sound:

| C knows | Why that proves nothing |
| --- | --- |
| A later start of A than A's disk does | A may have proposed that number, and lost power before it heard back. |
| A committed entry that A and B lack | One old disk and one follower that lags look the same, and that loses nothing. |
| A later term | C may have raised it alone. |

What narrows it: with no reboot the [witness brings the hold](FA2-old-folders-pass-with-no-hold.md), and after one `--restored` does. If C has the write, its report saves it.
Only a party outside the nodes could notice the rest, such as a client that remembers what it was told.

Shown on real nodes by [two_disks_go_back_across_a_reboot.py](../../test/known/finds/admitted/two_disks_go_back_across_a_reboot.py). It passes with `--restored`.
