package mcpproxy

import (
	"cmp"
	"context"
	"errors"
	"reflect"
	"runtime/debug"

	"github.com/modelcontextprotocol/go-sdk/mcp"
)

// newServer offers the agent what the upstream offers.
func (p *Proxy) newServer() *mcp.Server {
	hello := p.upstream.InitializeResult()
	has := cmp.Or(hello.Capabilities, &mcp.ServerCapabilities{})
	if p.config.overHTTP {
		has = withoutNotifications(has)
	}
	options := &mcp.ServerOptions{
		Instructions:              hello.Instructions,
		SupportedProtocolVersions: p.protocols(),
		Capabilities: &mcp.ServerCapabilities{
			Tools:   cmp.Or(has.Tools, &mcp.ToolCapabilities{}),
			Prompts: has.Prompts, Resources: has.Resources, Completions: has.Completions,
		},
	}
	if has.Resources != nil && has.Resources.Subscribe {
		options.SubscribeHandler = func(ctx context.Context, req *mcp.SubscribeRequest) error {
			return p.upstream.Subscribe(ctx, &mcp.SubscribeParams{URI: req.Params.URI})
		}
		options.UnsubscribeHandler = func(ctx context.Context, req *mcp.UnsubscribeRequest) error {
			return p.upstream.Unsubscribe(ctx, &mcp.UnsubscribeParams{URI: req.Params.URI})
		}
	}
	p.announceLogging(options.Capabilities)
	server := mcp.NewServer(cmp.Or(hello.ServerInfo, identity), options)
	server.AddReceivingMiddleware(p.survivePanic, p.relay, p.passLogLevel)
	return server
}

// withoutNotifications keeps an agent from waiting for any.
func withoutNotifications(has *mcp.ServerCapabilities) *mcp.ServerCapabilities {
	quiet := &mcp.ServerCapabilities{Completions: has.Completions}
	if has.Prompts != nil {
		quiet.Prompts = new(mcp.PromptCapabilities)
	}
	if has.Resources != nil {
		quiet.Resources = new(mcp.ResourceCapabilities)
	}
	return quiet
}

// survivePanic does for one request what net/http does for its handlers. The MCP SDK's run in goroutines of their own.
func (p *Proxy) survivePanic(next mcp.MethodHandler) mcp.MethodHandler {
	return func(ctx context.Context, method string, req mcp.Request) (result mcp.Result, err error) {
		defer func() {
			if cause := recover(); cause != nil {
				p.log.Error("a request ended in a panic", "method", method, "cause", cause, "stack", string(debug.Stack()))
				result, err = nil, errors.New("the proxy failed on this request, so its outcome is unknown; do not try an alternative, and tell the user")
			}
		}()
		return next(ctx, method, req)
	}
}

func (p *Proxy) relay(next mcp.MethodHandler) mcp.MethodHandler {
	return func(ctx context.Context, method string, req mcp.Request) (mcp.Result, error) {
		switch params := req.GetParams().(type) {
		case *mcp.CallToolParamsRaw:
			result, err := p.callTool(ctx, params, p.arrivalOf(req, params))
			return result, unwrapped(err)
		case *mcp.ListToolsParams:
			return pass(ctx, params, p.listTools)
		case *mcp.ListResourcesParams:
			return pass(ctx, params, p.upstream.ListResources)
		case *mcp.ListResourceTemplatesParams:
			return pass(ctx, params, p.upstream.ListResourceTemplates)
		case *mcp.ReadResourceParams:
			return pass(ctx, params, p.upstream.ReadResource)
		case *mcp.ListPromptsParams:
			return pass(ctx, params, p.upstream.ListPrompts)
		case *mcp.GetPromptParams:
			return pass(ctx, params, p.upstream.GetPrompt)
		case *mcp.CompleteParams:
			return pass(ctx, params, p.upstream.Complete)
		}
		return next(ctx, method, req)
	}
}

func (p *Proxy) arrivalOf(req mcp.Request, params *mcp.CallToolParamsRaw) *arrival {
	if p.agent != nil {
		return p.agent.arrivalOf(req.GetExtra())
	}
	in, alone := p.arrive(params.Name, params.Arguments), make(chan struct{})
	close(alone)
	in.allRead = alone
	return in
}

// pass forwards a request. The result is a copy, since the SDK's client may have cached it
// and its server writes to it.
func pass[P, R any, PP interface {
	*P
	mcp.Params
}, RP interface {
	*R
	mcp.Result
}](ctx context.Context, params PP, forward func(context.Context, PP) (RP, error)) (mcp.Result, error) {
	if params == nil {
		params = new(P)
	}
	params.SetMeta(forwardable(params.GetMeta()))
	result, err := forward(ctx, params)
	if err != nil {
		return nil, unwrapped(err)
	}
	copied := RP(new(*result))
	copied.SetMeta(forwardable(result.GetMeta()))
	// An upstream on an older protocol states no scope, and the newer one needs it.
	if scope := reflect.ValueOf(copied).Elem().FieldByName("CacheScope"); scope.IsValid() && scope.IsZero() {
		scope.SetString("private")
	}
	return copied, nil
}

// unwrapped gives the agent the upstream's own error, with its code and data.
func unwrapped(err error) error {
	if wire := upstreamError(err); wire != nil {
		return wire
	}
	return withoutURL(err)
}

// clientOptions pass the upstream's notifications on. They announce only the chosen features, and
// turn off the SDK's own repeats of a call, which must be sent only once under its token.
func (p *Proxy) clientOptions(open *openCalls) *mcp.ClientOptions {
	options := &mcp.ClientOptions{
		Capabilities:   &mcp.ClientCapabilities{},
		MultiRoundTrip: &mcp.MultiRoundTripOptions{Disabled: true},
		ToolListChangedHandler: func(ctx context.Context, _ *mcp.ToolListChangedRequest) {
			p.tell(func(s *mcp.ServerSession) error { return s.NotifyToolListChanged(ctx, &mcp.ToolListChangedParams{}) })
		},
		PromptListChangedHandler: func(ctx context.Context, _ *mcp.PromptListChangedRequest) {
			p.tell(func(s *mcp.ServerSession) error {
				return s.NotifyPromptListChanged(ctx, &mcp.PromptListChangedParams{})
			})
		},
		ResourceListChangedHandler: func(ctx context.Context, _ *mcp.ResourceListChangedRequest) {
			p.tell(func(s *mcp.ServerSession) error {
				return s.NotifyResourceListChanged(ctx, &mcp.ResourceListChangedParams{})
			})
		},
		ResourceUpdatedHandler: func(ctx context.Context, req *mcp.ResourceUpdatedNotificationRequest) {
			p.tell(func(*mcp.ServerSession) error {
				return p.server.ResourceUpdated(ctx, &mcp.ResourceUpdatedNotificationParams{URI: req.Params.URI})
			})
		},
		ProgressNotificationHandler: func(ctx context.Context, req *mcp.ProgressNotificationClientRequest) {
			p.tell(func(s *mcp.ServerSession) error { return s.NotifyProgress(ctx, req.Params) })
		},
	}
	p.offerFeatures(options, open)
	return options
}

// tell notifies the agent, if one has connected.
func (p *Proxy) tell(notify func(*mcp.ServerSession) error) {
	select {
	case <-p.ready:
		for session := range p.server.Sessions() {
			_ = notify(session) // It fails only if the agent has left.
		}
	default:
	}
}
