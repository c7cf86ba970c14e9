package client

// JamTurnstile is as if the process's runnable goroutines never had their round.
func JamTurnstile() (free func()) {
	for range turnstileWidth {
		turnstile <- struct{}{}
	}
	return func() {
		for range turnstileWidth {
			<-turnstile
		}
	}
}

func Dials(c *Client) (dials int, wakesCallers <-chan struct{}) {
	c.cluster.mu.Lock()
	defer c.cluster.mu.Unlock()
	return c.cluster.seeds[0].dials, c.cluster.changed
}
