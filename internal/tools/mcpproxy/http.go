package mcpproxy

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"mime"
	"net/http"
	"sync/atomic"

	"github.com/modelcontextprotocol/go-sdk/jsonrpc"

	"intentledger/client/sendonce"
	"intentledger/internal/tools/jsondoc"
	"intentledger/internal/tools/rules"
)

// httpTransport carries one session. It adds the configured headers, and sends each request once.
//
// The MCP SDK ends a session, with all its calls, over one answer that it cannot read. But it fails only the one request if
// the transport does. So each answer is read here first, and a bad one becomes an error of the transport's.
type httpTransport struct {
	headers map[string]rules.Template
	once    *sendonce.Transport
	room    *rules.Room
	calls   atomic.Int64 // Of tools, whose answers are still to come.
}

func (t *httpTransport) RoundTrip(req *http.Request) (*http.Response, error) {
	req = req.Clone(req.Context())
	for name, value := range t.headers {
		req.Header.Set(name, value.String())
	}
	switch {
	case req.Method == http.MethodPost:
		return t.post(req)
	case req.Method == http.MethodDelete && t.calls.Load() > 0:
		return nil, errors.New("the session is left to expire, since the server would cut its calls off")
	}
	return t.once.RoundTrip(req)
}

func (t *httpTransport) post(req *http.Request) (*http.Response, error) {
	sent, err := messageIn(req)
	if err != nil {
		return nil, err
	}
	d := beginDelivery(req.Context(), sent.Method)
	if sent.Method == callsTool {
		t.calls.Add(1)
		context.AfterFunc(req.Context(), func() { t.calls.Add(-1) })
	}
	res, err := t.once.RoundTrip(req)
	if err != nil {
		if why := rules.TurnedAway(0, err); why != nil {
			d.turnedAway(why)
		}
		return nil, err
	}
	d.update(func() { d.status = res.StatusCode })
	switch {
	case res.StatusCode/100 != 2:
		return failed(req, res, d)
	case !sent.IsCall():
		return res, nil
	}
	answer := &incoming{done: make(chan struct{})}
	d.update(func() { d.last = answer })
	return t.read(req.Context(), res, sent, answer)
}

// messageIn returns an empty request for the proxy's answer to a question.
func messageIn(req *http.Request) (*jsonrpc.Request, error) {
	data, err := io.ReadAll(req.Body)
	if err != nil {
		return nil, err
	}
	req.Body = io.NopCloser(bytes.NewReader(data))
	message, err := jsonrpc.DecodeMessage(data)
	if sent, isRequest := message.(*jsonrpc.Request); isRequest {
		return sent, nil
	}
	return new(jsonrpc.Request), err
}

// failed takes an answer that is no 2xx. The MCP SDK gets it only if it has a JSON-RPC error, or says that the session has gone.
func failed(req *http.Request, res *http.Response, d *delivery) (*http.Response, error) {
	body, _ := io.ReadAll(io.LimitReader(res.Body, jsondoc.MaxPayload)) // A part of one is no error that can be read.
	_ = res.Body.Close()
	// Some servers answer 400 to a session that they have forgotten. That could also be a tool's own failure.
	isUnknown := res.StatusCode == http.StatusNotFound || res.StatusCode == http.StatusBadRequest && d.method == listsTools
	if isUnknown && req.Header.Get("Mcp-Session-Id") != "" {
		d.turnedAway(fmt.Errorf("the proxy's session at the server has expired (HTTP %d)", res.StatusCode))
		res.StatusCode, res.Body = http.StatusNotFound, http.NoBody // The MCP SDK ends its session only for such a 404.
		return res, nil
	}
	why := cmp.Or(rules.TurnedAway(res.StatusCode, nil), rules.Moved(res.StatusCode))
	if res.StatusCode == http.StatusRequestEntityTooLarge {
		why = errors.New("the request is too large for the server (HTTP 413)")
	}
	if why != nil {
		d.turnedAway(why)
	}
	if message, _ := jsonrpc.DecodeMessage(body); isError(message) {
		res.Body = io.NopCloser(bytes.NewReader(body))
		return res, nil
	}
	return nil, fmt.Errorf("the server answered HTTP %d %s", res.StatusCode, http.StatusText(res.StatusCode))
}

func isError(message jsonrpc.Message) bool {
	response, isResponse := message.(*jsonrpc.Response)
	return isResponse && response.Error != nil
}

// read takes the 2xx of a call. Its room is held for as long as the call's context lasts.
func (t *httpTransport) read(ctx context.Context, res *http.Response, sent *jsonrpc.Request, answer *incoming) (*http.Response, error) {
	if sent.Method == "subscriptions/listen" { // It lasts as long as the session, and nobody awaits it.
		return res, nil
	}
	body := t.room.Meter(ctx, res.Body, res.ContentLength)
	context.AfterFunc(ctx, body.Release)
	mediaType, _, _ := mime.ParseMediaType(res.Header.Get("Content-Type"))
	if mediaType == "text/event-stream" {
		res.Body = newEventSieve(body, res.Body, sent.ID, answer)
		return res, nil
	}
	defer close(answer.done)
	data, err := body.ReadAll()
	if _ = res.Body.Close(); err != nil {
		return nil, fmt.Errorf("the server's answer did not arrive whole: %w", err)
	}
	message, _ := jsonrpc.DecodeMessage(data)
	response, isResponse := message.(*jsonrpc.Response)
	if !isResponse || response.ID != sent.ID || mediaType != "application/json" {
		return nil, fmt.Errorf("the server's answer (HTTP %d) is no JSON-RPC response to this request", res.StatusCode)
	}
	answer.response, res.Body = response, io.NopCloser(bytes.NewReader(data))
	return res, nil
}
