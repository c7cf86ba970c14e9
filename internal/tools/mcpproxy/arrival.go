package mcpproxy

import (
	"context"
	"encoding/json"
	"errors"
	"slices"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"intentledger/client"
	"intentledger/internal/tools/jsondoc"
	"intentledger/internal/tools/rules"
)

// maxCalls bounds the protected calls in progress. More are refused at once.
const maxCalls = 1024

// arrival is a tool call as the transport read it. The MCP SDK runs its handlers concurrently, so
// only the transport knows the order in which calls came.
type arrival struct {
	raw     json.RawMessage // The arguments.
	allRead <-chan struct{} // Closed once the calls that came along with it have their places.
	// The rest is set unless the call passes through.
	lined   bool
	place   *place // Nil if the line was full.
	args    object
	badArgs error
	wish    wish
}

// arrive gives a call its place in the line. The transport calls it for one call at a time.
func (p *Proxy) arrive(name string, raw json.RawMessage) *arrival {
	if len(raw) == 0 || string(raw) == "null" {
		raw = json.RawMessage("{}")
	}
	in := &arrival{raw: raw}
	if p.config.passesThrough(name) {
		return in
	}
	in.lined = true
	in.args, in.badArgs = jsondoc.ParseObject(raw)
	taskName, kind := p.config.Task, ""
	if t := p.config.Tools[name]; t != nil {
		taskName = t.Task
		if t.Amends == nil {
			kind = t.Kind
		}
	}
	task, _ := taskName.Fill(rules.Scope{rules.FromArgs: in.args}) // The call is refused for that later.
	in.wish = p.config.wishOf(name, in.args)
	in.place = p.line.join(task, kind, func() {
		p.session.noteFailure(task, failedCall{wish: in.wish, held: true, withheld: true})
	})
	return in
}

// depart is called as a call is answered. It still has its place only if the MCP SDK refused it.
func (p *Proxy) depart(in *arrival) { p.line.leave(in.place, false) }

// passesThrough reports whether a call needs no place in the line.
func (c *Config) passesThrough(name string) bool {
	protected := c.Tools[name] != nil || len(c.cancelsBy(name)) > 0
	return c.observeOnly || slices.Contains(c.ReadOnly, name) || c.TrustReadOnlyHints && !protected
}

// inTurn makes a call once those ahead of it have succeeded.
func (p *Proxy) inTurn(ctx context.Context, params *mcp.CallToolParamsRaw, in *arrival) reply {
	if in.place == nil {
		return refused(notDone("%d calls are in progress. Wait for some to end, then call again.", maxCalls))
	}
	var r reply
	switch err := in.place.await(ctx, p.config.Wait.Duration); {
	case errors.Is(err, errWithheld):
		r = refused(notDone("this call was waiting behind another, which did not go as asked, so it was not sent. Read that call's answer, and then repeat this one only if it is still right."))
	case err != nil:
		p.session.noteFailure(in.place.task, failedCall{wish: in.wish, held: true})
		r = refused(notDone("%v, so this one was not sent. Wait for that call's answer, and then repeat this one if it is still right.", err))
	default:
		p.session.noteRetry(in.place.task, in.wish)
		r = p.callProtected(ctx, params, in)
	}
	succeeded := r.asAsked && ctx.Err() == nil // An agent that gave up is not told.
	if !succeeded {
		select { // A call can fail before the next one of its turn has been parsed.
		case <-in.allRead:
		case <-ctx.Done():
		}
	}
	p.line.leave(in.place, succeeded)
	return r
}

// reply is what the agent is told of a protected call.
type reply struct {
	result  *mcp.CallToolResult
	err     error         // The upstream's own, in place of a result.
	asAsked bool          // The agent has exactly what it asked for, and that is final.
	got     *client.Claim // The effect that stands in the slot that it asked for, if any. It may be pending.
}

func refused(result *mcp.CallToolResult) reply { return reply{result: result} }

func (p *Proxy) callProtected(ctx context.Context, params *mcp.CallToolParamsRaw, in *arrival) reply {
	t, cancels := p.config.Tools[params.Name], p.config.cancelsBy(params.Name)
	failed := failedCall{wish: in.wish}
	var result *mcp.CallToolResult
	var onlyChoice bool
	switch {
	case t == nil && len(cancels) == 0:
		result = notAvailable(params.Name)
	case in.badArgs != nil:
		result = notDone("%v. Correct that and call again.", in.badArgs)
		p.journalUnstarted(ctx, in.place.task, in.wish)
	case t != nil:
		return p.perform(ctx, t, params, in)
	default:
		// Nothing is lost by another try at a cancel, and a refusal may have advised this one.
		stops := func(f failedCall) bool { return f.tool != params.Name && !f.blocked }
		cited := jsondoc.Scalar(in.args[despite])
		delete(in.args, despite)
		result = p.session.refuseAfterFailure(in.place.task, cited, &client.Intent{Kind: params.Name}, stops)
		if failed.held = result != nil; !failed.held {
			result, onlyChoice = p.cancelEffect(ctx, params.Name, in.args, cited)
		}
	}
	if result.IsError {
		p.session.noteFailure(in.place.task, failed)
	} else {
		p.session.noteSuccess(in.place.task, in.wish, onlyChoice)
	}
	return reply{result: result, asAsked: !result.IsError}
}
