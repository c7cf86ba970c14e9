# Winning back 0.9's CPU

Effects of 4 KB and long steps cost 7 to 11% more CPU than on 0.8.0, and the batched peak was 4% lower.

## Go's monitor

The runtime's monitor looks at the processors every 10 ms. But once it has found them all idle, it makes its next 50 looks 70 µs apart, and those mostly find them idle again.
A shard that naps keeps its processor, so that never begins. It used to nap only while it read its clients itself, and now does whenever it is over 15% busy.
