package mcpproxy

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"intentledger/internal/tools/jsondoc"
	"intentledger/internal/tools/rules"

	"github.com/modelcontextprotocol/go-sdk/jsonrpc"
	"github.com/modelcontextprotocol/go-sdk/mcp"
)

// answer is what came of calling an upstream tool: a result, or else an error.
type answer struct {
	tool   string
	result *mcp.CallToolResult
	err    error
	status int // Over HTTP.
	// neverRan is set, along with err, if it is certain that the tool did nothing. It says why.
	neverRan error
	// isRefusal is set for a tool's own error, if a check could take another's record for this call's.
	isRefusal bool
	// fields are those that a receipt has beside its result.
	fields object
}

func (a answer) NeverRan() error { return a.neverRan }

// IsRefusal is also true of a request that the protocol calls bad, and of a tool that has stopped to ask.
func (a answer) IsRefusal() bool {
	wire := upstreamError(a.err)
	isBadRequest := wire != nil && slices.Contains([]int64{jsonrpc.CodeParseError, jsonrpc.CodeInvalidRequest, jsonrpc.CodeMethodNotFound, jsonrpc.CodeInvalidParams}, wire.Code)
	return a.isRefusal || isBadRequest || a.asks() || rules.IsRefusal(a.status)
}

func (a answer) asks() bool {
	wire := upstreamError(a.err)
	return errors.Is(a.err, errNeedsInput) || wire != nil && (wire.Code == mcp.CodeURLElicitationRequired || wire.Code == mcp.CodeMissingRequiredClientCapabilities)
}

func (a answer) Unread() error {
	if a.err != nil {
		return fmt.Errorf("%s: %w", a.tool, a.err)
	}
	return fmt.Errorf("the answer of %s (isError: %v) matches none of the configured outcomes, or several", a.tool, a.result.IsError)
}

func (a answer) Record(path string) ([]byte, error) {
	switch {
	case a.err != nil: // The effect was recognized by an error's code.
		return answer{result: textResult(a.Text())}.Receipt(), nil
	case path == "":
		return a.Receipt(), nil
	}
	record := jsondoc.At(a.Document(), path)
	if record == nil {
		return nil, fmt.Errorf("the answer of %s has no %q", a.tool, path)
	}
	return answer{result: textResult(string(jsondoc.Encode(record)))}.Receipt(), nil
}

func (a answer) Failed() bool { return a.err != nil || a.result.IsError }

func (a answer) Text() string {
	if a.err != nil {
		return a.err.Error()
	}
	var texts []string
	for _, c := range a.result.Content {
		if t, ok := c.(*mcp.TextContent); ok {
			texts = append(texts, t.Text)
		}
	}
	if texts == nil && a.result.StructuredContent != nil {
		return string(jsondoc.Encode(a.result.StructuredContent))
	}
	return strings.Join(texts, "\n")
}

// Document is the structured content, and then the text as JSON. Both count, because a server
// may wrap a tool's JSON text as {"result": "..."} for its structured content.
func (a answer) Document() (all jsondoc.Readings) {
	if a.err != nil {
		return nil
	}
	if len(a.fields) > 0 {
		all = append(all, a.fields)
	}
	if a.result.StructuredContent != nil {
		all = append(all, a.result.StructuredContent)
	}
	wrapped, _ := jsondoc.At(a.result.StructuredContent, "result").(string)
	for _, text := range []string{a.Text(), wrapped} {
		var doc any
		if jsondoc.Parse([]byte(text), &doc) == nil && doc != nil {
			all = append(all, doc)
		}
	}
	return all
}

func textResult(text string) *mcp.CallToolResult {
	return &mcp.CallToolResult{Content: []mcp.Content{&mcp.TextContent{Text: text}}}
}

// upstreamError returns nil unless err is the upstream's answer. The SDK gives codes to the
// failures of its own transport too.
func upstreamError(err error) *jsonrpc.Error {
	const connectionClosing, rejectedByTransport = -32004, -32005
	if wire, ok := errors.AsType[*jsonrpc.Error](err); ok && wire.Code != connectionClosing && wire.Code != rejectedByTransport {
		return wire
	}
	return nil
}
