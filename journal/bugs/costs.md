# What the fixes cost

Nothing after 4eab22e has been measured. A comparison of the two headline figures was set up, and never ran. The figures in the manual are from just before that commit.

These should cost the most, by reading:

- A direct write of the log is now followed by `fdatasync`.
- An effect at a provider with `needs_token` takes a fourth write, and a Temporal step one more.
- Each node has a second connection to each peer, and saves what it has seen of the time once a minute.
- An entry is 9 bytes longer at level 2.
- A node with no replica of a partition spends one more round trip on its first write there after each election.

Each bug's own file has its cost in availability.
