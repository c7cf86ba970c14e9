package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"strings"

	"github.com/modelcontextprotocol/go-sdk/mcp"
)

// agent books a stay through the MCP server at a URL, or behind a command. It is the same
// with the ledger and without. Its model is scripted, and changes its mind on the retry.
func agent(ctx context.Context, retry bool, server []string) error {
	var transport mcp.Transport = &mcp.StreamableClientTransport{Endpoint: server[0]}
	if !strings.HasPrefix(server[0], "http://") {
		cmd := exec.Command(server[0], server[1:]...)
		cmd.Stderr = os.Stderr
		transport = &mcp.CommandTransport{Command: cmd}
	}
	session, err := mcp.NewClient(&mcp.Implementation{Name: "agent"}, nil).Connect(ctx, transport, nil)
	if err != nil {
		return err
	}
	defer session.Close()

	call := &mcp.CallToolParams{Name: "harbour_book", Arguments: map[string]any{
		"hotel": "Quayside", "guest": "ann", "check_in": "2027-03-03", "check_out": "2027-03-06", "price": 420.50, "reference": rand.Text(),
	}}
	if retry {
		call = &mcp.CallToolParams{Name: "summit_reserve", Arguments: map[string]any{
			"hotel": "Alpine", "traveller": "Ann", "first_night": "2027-03-03", "last_night": "2027-03-05", "cents": 39000, "idempotency_key": rand.Text(),
		}}
	}
	fmt.Println("the agent calls", call.Name)
	result, err := session.CallTool(ctx, call)
	if err != nil {
		return err
	}
	for _, content := range result.Content {
		if text, ok := content.(*mcp.TextContent); ok {
			fmt.Println("and is told:", text.Text)
		}
	}
	return nil
}
