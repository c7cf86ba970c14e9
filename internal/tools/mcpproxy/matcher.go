package mcpproxy

import (
	"encoding/json"
	"fmt"
	"reflect"
	"regexp"
	"slices"

	"github.com/modelcontextprotocol/go-sdk/jsonrpc"
)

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
	if parseJSON(m.Equals, &want) != nil {
		return false
	}
	equal := func(got any) bool { return reflect.DeepEqual(withFloats(got), withFloats(want)) }
	if m.Path == "" {
		return slices.ContainsFunc(a.document(), equal)
	}
	got, ok := find(a.document(), m.Path)
	return ok && equal(got)
}
