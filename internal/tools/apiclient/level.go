package apiclient

import (
	"context"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
)

// NeedLevel is unimplemented while the cluster is below a level. Call it before sending a field of that level,
// which a new node would refuse, but an old one would drop.
func (c *Client) NeedLevel(ctx context.Context, level uint32, what string) error {
	status, err := c.Admin.Status(ctx, &v1.StatusRequest{})
	if err != nil || status.Level >= level {
		return err
	}
	return connect.Errorf(connect.CodeUnimplemented, "%s needs cluster level %d; upgrade all nodes first", what, level)
}
