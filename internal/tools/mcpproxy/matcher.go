package mcpproxy

import (
	"fmt"
	"regexp"

	"intentledger/internal/tools/rules"

	"github.com/modelcontextprotocol/go-sdk/jsonrpc"
)

// The official TypeScript server gives code -32602 both to bad arguments and to bad output, after
// the tool has run. Only the message tells them apart. Newer ones put the same text in a tool error.
var (
	badInput  = regexp.MustCompile(`(?i)input validation|invalid arguments|validating "arguments"|unknown tool|tool \S+ (not found|disabled)`)
	badOutput = regexp.MustCompile(`(?i)output validation|output schema|structured content|validating tool output|invalid tools/call result`)
)

// ranWithBadOutput reports that the tool ran to its end, and its server then withheld the result.
func (a answer) ranWithBadOutput() bool { return a.Failed() && badOutput.MatchString(a.Text()) }

// MeetsNegative cannot be true of a call that has run, however wide the matcher is.
func (a answer) MeetsNegative(m rules.Matcher) bool {
	byCodeAlone := m.Code != nil && *m.Code == jsonrpc.CodeInvalidParams && m.Text == nil
	return !a.ranWithBadOutput() && a.Meets(m) && (!byCodeAlone || badInput.MatchString(a.Text()))
}

func (a answer) Meets(m rules.Matcher) bool {
	if m.Code != nil || a.err != nil {
		wire := upstreamError(a.err)
		return wire != nil && m.Code != nil && wire.Code == *m.Code && (m.Text == nil || m.Text.MatchString(wire.Message))
	}
	return a.result.IsError == m.Error && m.MatchContent(a)
}

// refuseStatuses takes lists of matchers by their keys under key.
func refuseStatuses(m *rules.Mistakes, key string, lists map[string]rules.Matchers) {
	for _, name := range rules.Sorted(lists) {
		for i, one := range lists[name] {
			m.Add(one.Status != nil, fmt.Sprintf("%s.%s[%d].status", key, name, i), `is for REST; for a field of that name, write "path": "status"`)
		}
	}
}
