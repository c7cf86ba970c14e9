package mcpproxy

import (
	"context"

	"github.com/modelcontextprotocol/go-sdk/jsonrpc"
	"github.com/modelcontextprotocol/go-sdk/mcp"
)

// A pipeTransport reaches an upstream command. The MCP SDK's write ignores its context once the pipe is
// full, so a command that has stopped reading would hold a call, and its step, past every timeout.
type pipeTransport struct{ mcp.Transport }

func (t pipeTransport) Connect(ctx context.Context) (mcp.Connection, error) {
	conn, err := t.Transport.Connect(ctx)
	if err != nil {
		return nil, err
	}
	return pipeConn{conn}, nil
}

type pipeConn struct{ mcp.Connection }

// Write leaves at most one write behind, since those that wait for their turn end with their contexts.
func (c pipeConn) Write(ctx context.Context, msg jsonrpc.Message) error {
	if sent, isRequest := msg.(*jsonrpc.Request); isRequest {
		beginDelivery(ctx, sent.Method)
	}
	written := make(chan error, 1)
	go func() { written <- c.Connection.Write(ctx, msg) }()
	select {
	case err := <-written:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}
