package mcpproxy

import (
	"context"
	"errors"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"intentledger/client"
	"intentledger/internal/tools/jsondoc"
)

// ObserveOnly makes the proxy protect nothing: it lists every tool, and sends each call that changes no
// effect as the agent wrote it. The client that is given to Run must be in observe-only mode too.
// Turn it on only to try a file on running agents, with no risk of a wrong refusal. See journal/observe-only.md.
func (c *Config) ObserveOnly() { c.observeOnly = true }

// observe sends a call, and has it recorded in the background if the file protects its tool.
func (p *Proxy) observe(ctx context.Context, params *mcp.CallToolParamsRaw) (*mcp.CallToolResult, error) {
	t := p.config.Tools[params.Name]
	if t != nil && t.Amends != nil || len(p.config.cancelsBy(params.Name)) > 0 {
		// The ledger would go on showing the effect as it was, and protection would later act on that.
		return notDone("nothing can be cancelled or changed while the proxy is in observe-only mode. Tell the user."), nil
	}
	var sent *answer
	send := func() answer {
		if sent == nil {
			sent = new(p.sendForAgent(ctx, params, params.Arguments))
		}
		return *sent
	}
	if t != nil {
		err := p.judgeAround(ctx, t, params, send)
		if sent == nil {
			p.log.Warn("a call goes out UNPROTECTED, and protection would have refused its arguments", "tool", params.Name, "error", err)
		}
	}
	a := send()
	if _, callsAgain := params.Meta[mcp.MetaKeyProtocolVersion]; callsAgain && errors.Is(a.err, errNeedsInput) {
		return a.result, nil
	}
	return a.result, a.err
}

// judgeAround calls send as the effect's call, unless the arguments make no effect.
func (p *Proxy) judgeAround(ctx context.Context, t *tool, params *mcp.CallToolParamsRaw, send func() answer) error {
	args, err := jsondoc.ParseObject(params.Arguments)
	if err != nil {
		return err
	}
	key := jsondoc.Scalar(jsondoc.At(args, t.Token))
	args = t.withToken(args, nil)
	step, effect, err := t.effect(args)
	if err != nil {
		return err
	}
	req := p.config.requestFor(params.Name, args)
	req.Key = &key
	effect.Request = jsondoc.Encode(req)
	effect.Call = func(_ context.Context, g *client.Grant) ([]byte, error) {
		if key != "" { // A check looks for the agent's key. Without one, its miss must free nothing.
			if _, err := g.ReadToken(); err != nil {
				return nil, err
			}
		}
		if errors.Is(send().err, errNeedsInput) { // The call that brings the answers is the one to record.
			return nil, client.Declined(errNeedsInput)
		}
		return t.Conclude(send(), g, p.log)
	}
	if _, ours := p.config.Budgets[effect.Budget]; ours {
		// The client sends this in the background, and logs a failure.
		_, _ = p.ledger.SetTask(ctx, step.Task, p.config.taskSettings())
	}
	attempt, err := p.ledger.Begin(ctx, p.timed(step))
	if err != nil {
		return err
	}
	_, err = attempt.Perform(ctx, effect)
	return errors.Join(err, attempt.Release(ctx))
}
