package main

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/modelcontextprotocol/go-sdk/mcp"
)

// cards is a made-up payment provider that honours idempotency keys.
type cards struct {
	mu    sync.Mutex
	cents map[string]int64 // By key.
}

type payment struct {
	Guest string `json:"guest"`
	Cents int64  `json:"cents"`
	Key   string `json:"idempotency_key"`
}

func addCards(server *mcp.Server) *cards {
	c := &cards{cents: map[string]int64{}}
	mcp.AddTool(server, &mcp.Tool{Name: "pay", Description: "Charge the guest's card."}, c.pay)
	return c
}

func (c *cards) pay(_ context.Context, _ *mcp.CallToolRequest, p payment) (*mcp.CallToolResult, map[string]int64, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if _, repeated := c.cents[p.Key]; !repeated {
		c.cents[p.Key] = p.Cents
	}
	return nil, map[string]int64{"charged": c.cents[p.Key]}, nil
}

func (c *cards) charges() []int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Sorted(maps.Values(c.cents))
}
