package mcpproxy

import (
	"context"
	"encoding/json"
	"slices"

	"github.com/modelcontextprotocol/go-sdk/mcp"
)

// inAdditionTo is the argument by which a model shows that it knows of the effects that
// stand, and wants one more. A retry that has forgotten them cannot give it.
const inAdditionTo = "in_addition_to"

// addedArguments are the proxy's own, which the upstream never sees.
func (t *tool) addedArguments() []string {
	if t.Needs != nil {
		return []string{inAdditionTo, keepAsIs}
	}
	return []string{inAdditionTo}
}

func (t *tool) inputSchema(theirs object) object {
	schema := without(theirs, t.Token)
	for _, name := range t.addedArguments() {
		schema = with(schema, "properties."+name, object{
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
			ours.InputSchema, ours.OutputSchema = p.config.cancelSchema(schema, cancels), nil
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

func (p *Proxy) callTool(ctx context.Context, params *mcp.CallToolParamsRaw) (*mcp.CallToolResult, error) {
	if len(params.Arguments) == 0 || string(params.Arguments) == "null" {
		params.Arguments = json.RawMessage("{}")
	}
	if p.config.observeOnly {
		return p.observe(ctx, params)
	}
	t, cancels := p.config.Tools[params.Name], p.config.cancelsBy(params.Name)
	if t == nil && len(cancels) == 0 {
		return p.callReadOnly(ctx, params)
	}
	select {
	case p.calls <- struct{}{}:
		defer func() { <-p.calls }()
	default:
		return notDone("%d calls are in progress. Wait for some to end, then call again.", maxCalls), nil
	}
	var args object
	if len(params.Arguments) > maxPayload || parseJSON(params.Arguments, &args) != nil {
		return notDone("the arguments must be a JSON object of less than 1 MiB."), nil
	}
	if t == nil {
		return p.cancelEffect(ctx, params.Name, args), nil
	}
	return p.perform(ctx, t, params, args)
}

func (p *Proxy) callReadOnly(ctx context.Context, params *mcp.CallToolParamsRaw) (*mcp.CallToolResult, error) {
	allowed := slices.Contains(p.config.ReadOnly, params.Name)
	if !allowed && p.config.TrustReadOnlyHints {
		tools, err := p.upstreamTools(ctx)
		if err != nil {
			return nil, err
		}
		allowed = p.config.readOnly(tools[params.Name])
	}
	if !allowed {
		return notDone("%q is not available: the proxy's configuration has it under neither tools nor read_only. Use a listed tool, or tell the user.", clip(params.Name)), nil
	}
	a := p.sendForAgent(ctx, params, params.Arguments)
	return a.result, a.err
}
