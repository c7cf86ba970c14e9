package mcpproxy

import (
	"context"
	"slices"

	"intentledger/internal/tools/jsondoc"

	"github.com/modelcontextprotocol/go-sdk/mcp"
)

// inAdditionTo is the argument by which a model shows that it knows of the effects that
// stand, and wants one more. A retry that has forgotten them cannot give it.
const inAdditionTo = "in_addition_to"

// despite is the argument by which a model shows that it knows of a failure or of someone else's change, and still
// wants its call. A late retry cannot give it.
const despite = "despite"

// addedArguments are the proxy's own, which the upstream never sees.
func (t *tool) addedArguments() []string {
	if t.Needs != nil {
		return []string{inAdditionTo, despite, keepAsIs}
	}
	return []string{inAdditionTo, despite}
}

func (t *tool) inputSchema(theirs object) object {
	return withAdded(without(theirs, t.Token), t.addedArguments()...)
}

func withAdded(schema object, arguments ...string) object {
	for _, name := range arguments {
		schema = jsondoc.With(schema, "properties."+name, object{
			"type":        "string",
			"description": "Leave this out, unless this tool has refused a call and told you what to put here.",
		})
	}
	return schema
}

// listTools shows only the tools that may be called.
func (p *Proxy) listTools(ctx context.Context, params *mcp.ListToolsParams) (*mcp.ListToolsResult, error) {
	page, err := p.upstream.ListTools(ctx, params)
	if err != nil || p.config.observeOnly {
		return page, err
	}
	shown := *page
	shown.Tools = []*mcp.Tool{}
	for _, theirs := range page.Tools {
		ours := *theirs
		schema, _ := theirs.InputSchema.(object)
		// Neither a check's finding nor a cancellation's text need fit the output schema.
		if t := p.config.Tools[theirs.Name]; t != nil {
			ours.InputSchema, ours.OutputSchema = t.inputSchema(schema), nil
		} else if cancels := p.config.cancelsBy(theirs.Name); len(cancels) > 0 {
			ours.InputSchema, ours.OutputSchema = withAdded(p.config.cancelSchema(schema, cancels), despite), nil
		} else if !p.config.readOnly(theirs) {
			continue
		}
		shown.Tools = append(shown.Tools, &ours)
	}
	return &shown, nil
}

func (c *Config) readOnly(t *mcp.Tool) bool {
	return t != nil && (slices.Contains(c.ReadOnly, t.Name) || c.TrustReadOnlyHints && t.Annotations != nil && t.Annotations.ReadOnlyHint)
}

func (p *Proxy) callTool(ctx context.Context, params *mcp.CallToolParamsRaw, in *arrival) (*mcp.CallToolResult, error) {
	params.Arguments = in.raw
	switch {
	case in.lined:
		r := p.inTurn(ctx, params, in)
		return r.result, r.err
	case p.config.observeOnly:
		return p.observe(ctx, params)
	}
	return p.callReadOnly(ctx, params)
}

func (p *Proxy) callReadOnly(ctx context.Context, params *mcp.CallToolParamsRaw) (*mcp.CallToolResult, error) {
	if !slices.Contains(p.config.ReadOnly, params.Name) {
		listed, err := p.listUpstream(ctx)
		if err != nil {
			return nil, err
		}
		if !p.config.readOnly(listed.tools[params.Name]) {
			return notAvailable(params.Name), nil
		}
	}
	a := p.sendForAgent(ctx, params, params.Arguments)
	return a.result, a.err
}

func notAvailable(name string) *mcp.CallToolResult {
	return notDone("%q is not available: the proxy's configuration has it under neither tools nor read_only. Use a listed tool, or tell the user.", jsondoc.Clip(name))
}
