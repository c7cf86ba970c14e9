package client

import (
	"context"
	"errors"
)

// Connect waits until the client has reached a node. Call it before the process takes work, so that no step
// waits for a handshake, or for the dial of a node that is down. It fails at once with ErrDenied if the key or
// the certificate is wrong, and otherwise only when ctx ends or the client is closed. When hundreds of workers
// start at once, a busy node spreads them over up to 2 s.
func (c *Client) Connect(ctx context.Context) error {
	c.cluster.unhurried.Store(true)
	defer c.cluster.unhurried.Store(false)
	_, l, err := c.cluster.await(ctx, "", nil)
	if l != nil || denied(err) {
		return err
	}
	return errors.Join(c.obstacle(ctx, nil), err)
}
