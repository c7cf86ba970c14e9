package client

// JamTurnstile is as if the process's runnable goroutines never had their round.
func JamTurnstile() (free func()) { return fill(processTurnstile.line) }

// JamOwnTurnstile is JamTurnstile for an unused client in a synctest bubble, where the process's would stop the clock.
func JamOwnTurnstile(c *Client) (free func()) {
	c.turnstile = newTurnstile()
	return fill(c.turnstile.line)
}

// FillBacklog is as if a backlog had no end.
func FillBacklog() (free func()) { return fill(processTurnstile.backlog) }

func fill(places chan struct{}) (free func()) {
	for range cap(places) {
		places <- struct{}{}
	}
	return func() {
		for range cap(places) {
			<-places
		}
	}
}

func Dials(c *Client) (dials int, wakesCallers <-chan struct{}) {
	c.cluster.mu.Lock()
	defer c.cluster.mu.Unlock()
	return c.cluster.seeds[0].dials, c.cluster.changed
}
