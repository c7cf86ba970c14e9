package tally

// AddShard adds what one shard knows to the Vitals of its node.
func (v *Vitals) AddShard(shard *Vitals) {
	v.add(&shard.Counts)
	v.Overloaded = v.Overloaded || shard.Overloaded
	v.DirectoryLed = v.DirectoryLed || shard.DirectoryLed
	v.QueuedWrites += shard.QueuedWrites
	v.Held += shard.Held
	v.Led += shard.Led
	v.OnHold += shard.OnHold
	v.Behind = max(v.Behind, shard.Behind)
	v.Leaderless += shard.Leaderless
	v.Waiting += shard.Waiting
	v.Moving += shard.Moving
	v.LiveAttempts += shard.LiveAttempts
	v.PendingEffects += shard.PendingEffects
	v.AccountRows += shard.AccountRows
	addEach(v.Claims[:], shard.Claims[:])
	for provider, backlog := range shard.Providers {
		v.Providers[provider] = v.Providers[provider].Plus(backlog)
	}
}

func (c *Counts) add(other *Counts) {
	for method := range c.Operations {
		addEach(c.Operations[method][:], other.Operations[method][:])
		c.Latency[method].add(&other.Latency[method])
	}
	c.Elections += other.Elections
	c.LeaseExpiries += other.LeaseExpiries
	c.RuleFaults += other.RuleFaults
	c.LateEffects += other.LateEffects
	c.Shed += other.Shed
	c.Accounts.add(&other.Accounts)
	addEach(c.Envelopes[:], other.Envelopes[:])
}

func (h *Histogram) add(other *Histogram) {
	addEach(h.Counts[:], other.Counts[:])
	h.Seconds += other.Seconds
}

func addEach[T int | uint64](sums, more []T) {
	for i := range sums {
		sums[i] += more[i]
	}
}
