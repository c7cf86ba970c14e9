package mcpproxy

import (
	"bytes"
	"fmt"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"intentledger/internal/tools/jsondoc"
	"intentledger/internal/tools/rules"
)

// findSecrets returns the credentials that the file gives the upstream, or that its checks and cancels send.
func (c *Config) findSecrets() (all rules.Secrets) {
	for _, name := range rules.Sorted(c.Upstream.Headers) {
		all = append(all, rules.SecretsIn(name, c.Upstream.Headers[name])...)
	}
	for _, value := range append([]rules.Template{c.Upstream.URL}, c.Upstream.Command...) {
		all = append(all, rules.SecretsIn("", value)...)
	}
	for _, name := range rules.Sorted(c.Variables) {
		if c.Variables[name] == secretVariable {
			all = append(all, rules.Secret(rules.Variable(name))...)
		}
	}
	return all
}

// masked is for an answer that the ledger may store.
func (c *Config) masked(result *mcp.CallToolResult, err error) (*mcp.CallToolResult, error) {
	if wire := upstreamError(err); wire != nil {
		wire.Message, wire.Data = string(c.secrets.Mask([]byte(wire.Message))), c.secrets.Mask(wire.Data)
		return nil, wire
	}
	if err != nil || result.NeedsInput() {
		return result, err
	}
	data := jsondoc.Encode(asDocument(result))
	hidden := c.secrets.Mask(data)
	if bytes.Equal(hidden, data) {
		return result, nil
	}
	result = new(mcp.CallToolResult)
	if err := result.UnmarshalJSON(hidden); err != nil {
		return nil, fmt.Errorf("the answer cannot be read once its credential is masked: %w", err)
	}
	return result, nil
}
