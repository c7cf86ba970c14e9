package mcpproxy

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"os"
	"sync"

	"github.com/modelcontextprotocol/go-sdk/jsonrpc"
	"github.com/modelcontextprotocol/go-sdk/mcp"
)

// Stdio is the agent's transport. It finds a message's end by its newline. The SDK's own
// transport parses each message twice more, which costs 1.5 ms for every 100 KB.
type Stdio struct{}

type stdioConn struct {
	lines  chan []byte
	err    error // Set before lines is closed.
	closed chan struct{}
	close  func()

	writing sync.Mutex
	awaited sync.Map // The ids of the calls that are neither answered nor cancelled.
}

// Connect implements mcp.Transport.
func (Stdio) Connect(context.Context) (mcp.Connection, error) {
	c := &stdioConn{lines: make(chan []byte), closed: make(chan struct{})}
	c.close = sync.OnceFunc(func() { close(c.closed) })
	go func() { // A read of standard input cannot be interrupted, so this may outlive Close.
		defer close(c.lines)
		in := bufio.NewScanner(os.Stdin)
		for in.Buffer(make([]byte, maxPayload), mcp.DefaultMaxLineLength); in.Scan(); {
			if line := bytes.TrimSpace(in.Bytes()); len(line) > 0 {
				c.lines <- bytes.Clone(line)
			}
		}
		c.err = cmp.Or(in.Err(), io.EOF)
	}()
	return c, nil
}

func (c *stdioConn) Read(ctx context.Context) (jsonrpc.Message, error) {
	select {
	case line, ok := <-c.lines:
		if !ok {
			return nil, c.err
		}
		return c.decode(line)
	case <-c.closed:
		return nil, io.EOF
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (c *stdioConn) decode(line []byte) (jsonrpc.Message, error) {
	if line[0] == '[' {
		return nil, errors.New("the agent sent a JSON-RPC batch, which is not supported")
	}
	msg, err := jsonrpc.DecodeMessage(line)
	if req, ok := msg.(*jsonrpc.Request); ok && req.IsCall() {
		c.awaited.Store(req.ID, true)
		setArgumentsAside(req)
	} else if ok && req.Method == "notifications/cancelled" {
		var params mcp.CancelledParams
		_ = json.Unmarshal(req.Params, &params) // A malformed one names no call.
		id, _ := jsonrpc.MakeID(params.RequestID)
		c.awaited.Delete(id)
	}
	return msg, err
}

// argumentsAside is the header in which a tool call's arguments pass the SDK's server. That
// has no use for them, but would scan them six times on its way to the other parameters.
const argumentsAside = "Arguments"

func setArgumentsAside(req *jsonrpc.Request) {
	var params map[string]json.RawMessage
	if req.Method == "tools/call" && parseJSON(req.Params, &params) == nil && params["arguments"] != nil {
		req.Extra = &mcp.RequestExtra{Header: http.Header{argumentsAside: {string(params["arguments"])}}}
		delete(params, "arguments")
		req.Params = encode(params)
	}
}

func restoreArguments(params *mcp.CallToolParamsRaw, extra *mcp.RequestExtra) {
	if extra != nil && extra.Header[argumentsAside] != nil {
		params.Arguments = json.RawMessage(extra.Header.Get(argumentsAside))
	}
}

func (c *stdioConn) Write(_ context.Context, msg jsonrpc.Message) error {
	if res, ok := msg.(*jsonrpc.Response); ok {
		if _, awaited := c.awaited.LoadAndDelete(res.ID); !awaited {
			return nil // MCP forbids an answer to a cancelled call.
		}
	}
	data, err := jsonrpc.EncodeMessage(msg)
	if err != nil {
		return err
	}
	c.writing.Lock()
	defer c.writing.Unlock()
	_, err = os.Stdout.Write(append(data, '\n'))
	return err
}

func (c *stdioConn) Close() error      { c.close(); return nil }
func (c *stdioConn) SessionID() string { return "" }
