# A relay on the workers' machine

## The question for thirty machines

With a relay on each of the workers' machines, does one cluster of 30 carry 80% of what ten of 3 do, and what limits it then? Does the fleet come within twice the floor?
One machine cannot say: 30 nodes need 60 cores, and a packet on loopback costs a tenth of one between these machines. We use 30 machines of three cores, and 20 of eight for the workers and their relays.

## The question for 300 nodes

Does the relay remove the hop through a home, and the dials that never end? When 300 nodes are overloaded, does the queue now stand where a node can shed it?
300 idle nodes take 15 of one machine's cores. We use 100 machines of seven cores, and 20 of six for the workers.

## The question for the last runs

Do the goals for 30 and 300 nodes hold with relays, three times in turn with the build before them, and through five calm minutes? The machines are as above.
