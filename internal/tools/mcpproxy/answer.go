package mcpproxy

import (
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"regexp"
	"slices"
	"strings"

	"github.com/modelcontextprotocol/go-sdk/jsonrpc"
	"github.com/modelcontextprotocol/go-sdk/mcp"
)

// maxPayload is the ledger's limit on a request or a receipt.
const maxPayload = 1 << 20

// answer is what came of calling an upstream tool: a result, or else an error.
type answer struct {
	result *mcp.CallToolResult
	err    error
	// neverRan is set, along with err, if it is certain that the tool did nothing. It says why.
	neverRan error
	// unconfirmed says that the tool may have asked a question which got no yes. Tools answer that without an error.
	unconfirmed bool
}

func (a answer) failed() bool { return a.err != nil || a.result.IsError }

func (a answer) text() string {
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
		return string(encode(a.result.StructuredContent))
	}
	return strings.Join(texts, "\n")
}

// document is the structured content, or else the text: as JSON, if it is that.
func (a answer) document() (doc any) {
	if a.err != nil {
		return nil
	}
	if a.result.StructuredContent != nil {
		return a.result.StructuredContent
	}
	if parseJSON([]byte(a.text()), &doc) != nil {
		return nil
	}
	return doc
}

// receipt is the result as the ledger stores it. One that is too large loses its content
// rather than its commit.
func (a answer) receipt() []byte {
	short := textResult("The result was too large to store. It began: " + clip(a.text()))
	structured := *short
	structured.StructuredContent = a.document()
	for _, result := range []*mcp.CallToolResult{a.result, &structured} {
		if data, err := result.MarshalJSON(); err == nil && len(data) <= maxPayload {
			return data
		}
	}
	return answer{result: short}.receipt()
}

// stored is the inverse of receipt. A receipt from a person or an SDK becomes the text.
func stored(receipt []byte) answer {
	result := new(mcp.CallToolResult)
	if result.UnmarshalJSON(receipt) != nil || len(result.Content) == 0 && result.StructuredContent == nil {
		return answer{result: textResult(string(receipt))}
	}
	result.IsError = false // A check may have learnt of the effect from an error.
	if result.Content == nil {
		result.Content = []mcp.Content{}
	}
	return answer{result: result}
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

// matcher recognizes an answer by all of its conditions.
type matcher struct {
	Error  bool            `json:"error"`
	Code   *int64          `json:"code"`
	Text   *regexp.Regexp  `json:"text"`
	Path   string          `json:"path"`
	Equals json.RawMessage `json:"equals"`
}

// matchers recognize an answer by any of them.
type matchers []matcher

func (ms matchers) validate(m *mistakes, key string) {
	for i, one := range ms {
		key := fmt.Sprintf("%s[%d]", key, i)
		m.add(one.Code == nil && one.Text == nil && one.Path == "" && one.Equals == nil, key, "needs text, path, equals or code, or it would match anything")
		m.add(one.Text != nil && one.Text.String() == "", key+".text", "is empty")
		m.add(one.Code != nil && (one.Path != "" || one.Equals != nil), key+".code", "an error with a code has no fields for path or equals")
	}
}

// validateNegative is for matchers that conclude that a call did nothing.
func (ms matchers) validateNegative(m *mistakes, key string) {
	ms.validate(m, key)
	for i, one := range ms {
		anyInternalError := one.Code != nil && *one.Code == jsonrpc.CodeInternalError && one.Text == nil
		m.add(anyInternalError, fmt.Sprintf("%s[%d].code", key, i), "-32603 is any failure, before or after the tool acted; add a text that proves which")
	}
}

// The official TypeScript server gives code -32602 both to bad arguments and to bad output, after
// the tool has run. Only the message tells them apart. Newer ones put the same text in a tool error.
var (
	badInput  = regexp.MustCompile(`(?i)input validation|invalid arguments|validating "arguments"|unknown tool|tool \S+ (not found|disabled)`)
	badOutput = regexp.MustCompile(`(?i)output validation|output schema|structured content|validating tool output|invalid tools/call result`)
)

// ranWithBadOutput reports that the tool ran to its end, and its server then withheld the result.
func (a answer) ranWithBadOutput() bool { return a.failed() && badOutput.MatchString(a.text()) }

// matchNegative is match for an outcome that says that a call did nothing. However wide the
// matchers are, they cannot make that of a call that has run.
func (ms matchers) matchNegative(a answer) bool {
	if a.ranWithBadOutput() {
		return false
	}
	return slices.ContainsFunc(ms, func(m matcher) bool {
		byCodeAlone := m.Code != nil && *m.Code == jsonrpc.CodeInvalidParams && m.Text == nil
		return m.match(a) && (!byCodeAlone || badInput.MatchString(a.text()))
	})
}

func (ms matchers) match(a answer) bool {
	return slices.ContainsFunc(ms, func(m matcher) bool { return m.match(a) })
}

// match never takes a timeout or a broken connection for an answer.
func (m matcher) match(a answer) bool {
	if m.Code != nil || a.err != nil {
		wire := upstreamError(a.err)
		return wire != nil && m.Code != nil && wire.Code == *m.Code && (m.Text == nil || m.Text.MatchString(wire.Message))
	}
	if a.result.IsError != m.Error || m.Text != nil && !m.Text.MatchString(a.text()) {
		return false
	}
	if m.Equals == nil {
		return m.Path == "" || at(a.document(), m.Path) != nil
	}
	var want any
	got, ok := find(a.document(), m.Path)
	return ok && parseJSON(m.Equals, &want) == nil && reflect.DeepEqual(withFloats(got), withFloats(want))
}
