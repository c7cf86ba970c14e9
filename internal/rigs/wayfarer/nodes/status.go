package nodes

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
	"intentledger/internal/tools/apiclient"
)

const restartTimeout = 30 * time.Second

func (c *Cluster) status(ctx context.Context) (*v1.StatusResponse, error) {
	api, err := apiclient.New(c.nodes[0].Addr, c.local.Credentials)
	if err != nil {
		return nil, err
	}
	defer api.Close()
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	return api.Admin.Status(ctx, &v1.StatusRequest{})
}

// Routes asks the first node of any cluster for the partitions.
func Routes(ctx context.Context, o client.Options) ([]*v1.Route, error) {
	api, err := apiclient.New(o.Addrs[0], apiclient.Credentials{
		Key: cmp.Or(o.Key, os.Getenv("INTENTLEDGER_KEY")), CAFile: cmp.Or(o.CAFile, os.Getenv("INTENTLEDGER_CA")),
	})
	if err != nil {
		return nil, err
	}
	defer api.Close()
	response, err := api.Stream.GetRoutes(ctx, &v1.GetRoutesRequest{})
	return response.GetRoutes(), err
}

// WaitWhole returns once every replica takes full part, so that one more disk may be lost.
func (c *Cluster) WaitWhole(ctx context.Context) error {
	var trouble error
	for {
		status, err := c.status(ctx)
		if err == nil {
			if err = Whole(status); err == nil {
				return nil
			}
		}
		if trouble == nil || ctx.Err() == nil {
			trouble = err
		}
		select {
		case <-ctx.Done():
			return trouble
		case <-time.After(100 * time.Millisecond):
		}
	}
}

// Whole returns an error unless every partition serves, and no replica waits for anything.
func Whole(status *v1.StatusResponse) error {
	if !status.Serving || !status.GetDirectory().GetServing() {
		return errors.New("not every partition serves")
	}
	for _, p := range append(status.Partitions, status.Directory) {
		for _, r := range p.Replicas {
			if r.WaitsFor != "" || r.Role != "leader" && r.Role != "follower" {
				return fmt.Errorf("a replica of partition %d is %s: %s", p.Partition, r.Role, r.WaitsFor)
			}
		}
	}
	return nil
}
