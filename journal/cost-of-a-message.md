# The cost of a message

## The log needs no thread

A node of two cores had three busy threads: the shard, its clients' reader, and the log's lane. The shard now gives the kernel each small write of the log, as one asynchronous call that also syncs.
In turns within one run of the fleet, a write's median fell from 5.0 ms to 3.7 in calm, and from 6.3 to 4.4 with a node down.
