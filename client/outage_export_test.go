package client

// JamTurnstile is as if the process's runnable goroutines never had their round.
func JamTurnstile() (free func()) { return fill(turnstile) }

// FillBacklog is as if a backlog had no end.
func FillBacklog() (free func()) { return fill(backlog) }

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
