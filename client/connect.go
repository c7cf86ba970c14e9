package client

import (
	"context"
	"errors"
)

// Connect waits until the client has reached a node. Call it before the process takes work, so that no step
// waits for a handshake, or for the dial of a node that is down. It fails at once with ErrDenied if the key or
// the certificate is wrong, and otherwise only when ctx ends or the client is closed.
func (c *Client) Connect(ctx context.Context) error {
	_, l, err := c.cluster.await(ctx, "", nil)
	if l != nil || denied(err) {
		return err
	}
	return errors.Join(c.obstacle(ctx, nil), err)
}
