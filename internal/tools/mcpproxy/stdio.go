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
	"time"

	"github.com/modelcontextprotocol/go-sdk/jsonrpc"
	"github.com/modelcontextprotocol/go-sdk/mcp"
)

// Stdio is the agent's transport. It finds a message's end by its newline. The SDK's own
// transport parses each message twice more, which costs 1.5 ms for every 100 KB.
type Stdio struct {
	writing sync.Mutex // Held from when an answer is no longer awaited until it has been written.
	awaited sync.Map   // By id, the methods of the calls that are neither answered nor cancelled.
}

// awaitToolCalls returns once the agent has had an answer to each of its tool calls, or after limit.
func (s *Stdio) awaitToolCalls(limit time.Duration) {
	deadline := time.Now().Add(limit)
	for s.owesToolCall() && time.Now().Before(deadline) {
		time.Sleep(10 * time.Millisecond)
	}
}

func (s *Stdio) owesToolCall() (owes bool) {
	s.writing.Lock()
	defer s.writing.Unlock()
	s.awaited.Range(func(_, method any) bool {
		owes = method == "tools/call"
		return !owes
	})
	return owes
}

type stdioConn struct {
	*Stdio
	lines  chan []byte
	err    error // Set before lines is closed.
	closed chan struct{}
	close  func()
}

// Connect implements mcp.Transport.
func (s *Stdio) Connect(context.Context) (mcp.Connection, error) {
	c := &stdioConn{Stdio: s, lines: make(chan []byte), closed: make(chan struct{})}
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

// Read answers a line that is no message with an error, and goes on. Failing would end the session,
// and the agent would never hear how its other calls ended.
func (c *stdioConn) Read(ctx context.Context) (jsonrpc.Message, error) {
	for {
		select {
		case line, ok := <-c.lines:
			if !ok {
				return nil, c.err
			}
			msg, err := c.decode(line)
			if err == nil {
				return msg, nil
			}
			if err := c.refuse(line, err); err != nil {
				return nil, err
			}
		case <-c.closed:
			return nil, io.EOF
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (c *stdioConn) decode(line []byte) (jsonrpc.Message, error) {
	if line[0] == '[' {
		return nil, errors.New("JSON-RPC batches are not supported, and none of this one was run")
	}
	msg, err := jsonrpc.DecodeMessage(line)
	if req, ok := msg.(*jsonrpc.Request); ok && req.IsCall() {
		c.awaited.Store(req.ID, req.Method)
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
	data, err := jsonrpc.EncodeMessage(msg)
	if err != nil {
		return err
	}
	c.writing.Lock()
	defer c.writing.Unlock()
	if res, ok := msg.(*jsonrpc.Response); ok {
		if _, awaited := c.awaited.LoadAndDelete(res.ID); !awaited {
			return nil // MCP forbids an answer to a cancelled call.
		}
	}
	_, err = os.Stdout.Write(append(data, '\n'))
	return err
}

// refuse answers a line that is no message.
func (c *stdioConn) refuse(line []byte, why error) error {
	code := jsonrpc.CodeInvalidRequest
	if !json.Valid(line) {
		code = jsonrpc.CodeParseError
	}
	data := encode(object{"jsonrpc": "2.0", "id": nil, "error": object{"code": code, "message": clip(why.Error())}})
	c.writing.Lock()
	defer c.writing.Unlock()
	_, err := os.Stdout.Write(append(data, '\n'))
	return err
}

func (c *stdioConn) Close() error      { c.close(); return nil }
func (c *stdioConn) SessionID() string { return "" }
