# The answer to a large Settle

A Settle of 1,000 claims with requests of 100 KB landed, and it and every repeat were answered `unavailable`. Each finding goes to its own leader,
which sent the whole claim back. Payloads past 16 MiB were dropped only after all 100 MB had crossed the links, which pace large answers.

My first fix dropped the payloads of just those answers that the pacing would have refused. It kept every answer that had worked before, but on three
nodes of a 32-core machine the test still failed, now with "the leader changed, or a message was lost". Each shard paces its own answers, so together they can send
many times one burst. I did not find out whether leaders moved or envelopes were lost.

Each finding now has an equal share of 8 MiB, and its leader leaves out the payloads of a claim that is larger. The links never carry more, and which claims come back
whole does not depend on timing. A Settle of up to 80 such claims is answered whole, where the limit had been about 160.
