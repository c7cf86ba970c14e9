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
	"unicode"

	"intentledger/internal/tools/jsondoc"

	"github.com/modelcontextprotocol/go-sdk/jsonrpc"
	"github.com/modelcontextprotocol/go-sdk/mcp"
)

// Stdio is the agent's transport. It finds a message's end by its newline. The SDK's own
// transport parses each message twice more, which costs 1.5 ms for every 100 KB.
type Stdio struct {
	lines     chan inputLine
	err       error       // Set before lines is closed.
	firstLine chan []byte // Gets a copy of that, and is closed at the end of the input.

	writing sync.Mutex // Held from when an answer is no longer awaited until it has been written.
	awaited sync.Map   // By id, the methods of the calls that are neither answered nor cancelled.

	// arrive is told of each tool call in the order of the input, and depart as it is answered.
	arrive   func(tool string, arguments json.RawMessage) *arrival
	depart   func(*arrival)
	arrivals sync.Map // By the key of its id, each request that the SDK has yet to answer.
}

type inputLine struct {
	text []byte
	more bool // Another message has been read along with it.
}

// NewStdio starts to read standard input. That cannot be interrupted, so it goes on until the input ends.
func NewStdio() *Stdio {
	s := &Stdio{lines: make(chan inputLine), firstLine: make(chan []byte, 1)}
	go s.readLines()
	return s
}

func (s *Stdio) readLines() {
	defer close(s.lines)
	defer close(s.firstLine)
	in := bufio.NewReaderSize(os.Stdin, jsondoc.MaxPayload)
	for first := true; s.err == nil; {
		var line []byte
		line, s.err = in.ReadBytes('\n') // With no limit, so that the call itself is refused, and not its session.
		if line = bytes.TrimSpace(line); len(line) == 0 {
			continue
		}
		if first {
			s.firstLine <- line
			first = false
		}
		rest, _ := in.Peek(in.Buffered())
		s.lines <- inputLine{line, bytes.IndexByte(bytes.TrimLeftFunc(rest, unicode.IsSpace), '\n') >= 0}
	}
}

// greetingWait is how long the upstream's start waits for the agent's first message. Hosts send that at once.
const greetingWait = 5 * time.Second

// awaitGreeting returns what the agent can do, and whether it opens with `initialize`, as in MCP 2025-11-25 and older.
// The message is still delivered.
func (s *Stdio) awaitGreeting(ctx context.Context) (can *mcp.ClientCapabilities, initializes bool) {
	var first struct {
		Method string
		Params struct {
			Capabilities *mcp.ClientCapabilities
			Meta         struct {
				Capabilities *mcp.ClientCapabilities `json:"io.modelcontextprotocol/clientCapabilities"`
			} `json:"_meta"`
		}
	}
	select {
	case line := <-s.firstLine:
		_ = json.Unmarshal(line, &first) // A malformed one gets its answer when it is delivered.
	case <-time.After(greetingWait):
	case <-ctx.Done():
	}
	return cmp.Or(first.Params.Capabilities, first.Params.Meta.Capabilities, new(mcp.ClientCapabilities)), first.Method == "initialize"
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
	closed  chan struct{}
	close   func()
	allRead chan struct{} // Closed, and then replaced, once every message that has come so far has been announced.
}

// Connect implements mcp.Transport.
func (s *Stdio) Connect(context.Context) (mcp.Connection, error) {
	c := &stdioConn{Stdio: s, closed: make(chan struct{}), allRead: make(chan struct{})}
	c.close = sync.OnceFunc(func() { close(c.closed) })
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
			msg, err := c.decode(line.text)
			if !line.more {
				close(c.allRead)
				c.allRead = make(chan struct{})
			}
			if err == nil {
				return msg, nil
			}
			if err := c.refuse(line.text, err); err != nil {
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
		if _, inUse := c.arrivals.LoadOrStore(keyOf(req.ID), new(arrival)); inUse {
			return nil, errors.New("the request's id is that of one in progress")
		}
		if req.Method == "tools/call" {
			c.announce(req, c.allRead)
		}
		c.awaited.Store(req.ID, req.Method)
	} else if ok && req.Method == "notifications/cancelled" {
		var params mcp.CancelledParams
		_ = json.Unmarshal(req.Params, &params) // A malformed one names no call.
		id, _ := jsonrpc.MakeID(params.RequestID)
		c.awaited.Delete(id)
	}
	return msg, err
}

// arrivalKey is the header by which a tool call's handler finds its arrival.
const arrivalKey = "Arrival"

func keyOf(id jsonrpc.ID) string { return string(jsondoc.Encode(id.Raw())) }

// announce takes the arguments out of a tool call. The SDK's server has no use for them, but would
// scan them six times on its way to the other parameters.
func (s *Stdio) announce(req *jsonrpc.Request, allRead <-chan struct{}) {
	var params map[string]json.RawMessage
	var tool string
	if jsondoc.Parse(req.Params, &params) == nil {
		_ = jsondoc.Parse(params["name"], &tool) // The SDK refuses a call with no name.
	}
	in := s.arrive(tool, params["arguments"])
	in.allRead = allRead
	s.arrivals.Store(keyOf(req.ID), in)
	req.Extra = &mcp.RequestExtra{Header: http.Header{arrivalKey: {keyOf(req.ID)}}}
	if params["arguments"] != nil {
		delete(params, "arguments")
		req.Params = jsondoc.Encode(params)
	}
}

func (s *Stdio) arrivalOf(extra *mcp.RequestExtra) *arrival {
	in, _ := s.arrivals.Load(extra.Header.Get(arrivalKey))
	return in.(*arrival)
}

func (c *stdioConn) Write(_ context.Context, msg jsonrpc.Message) error {
	data, err := jsonrpc.EncodeMessage(msg)
	if err != nil {
		return err
	}
	c.writing.Lock()
	defer c.writing.Unlock()
	if res, ok := msg.(*jsonrpc.Response); ok {
		if in, ok := c.arrivals.LoadAndDelete(keyOf(res.ID)); ok {
			c.depart(in.(*arrival))
		}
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
	data := jsondoc.Encode(object{"jsonrpc": "2.0", "id": nil, "error": object{"code": code, "message": jsondoc.Clip(why.Error())}})
	c.writing.Lock()
	defer c.writing.Unlock()
	_, err := os.Stdout.Write(append(data, '\n'))
	return err
}

func (c *stdioConn) Close() error      { c.close(); return nil }
func (c *stdioConn) SessionID() string { return "" }
