//nolint:staticcheck // MCP's newest revision deprecates sampling and logging, but servers use them.
package mcpproxy

import (
	"context"
	"errors"
	"slices"

	"github.com/modelcontextprotocol/go-sdk/mcp"
)

// The features by which an upstream speaks to the agent. An upstream that is offered one may
// behave otherwise, in chores too.
const (
	elicitation = "elicitation"
	sampling    = "sampling"
	logging     = "logging"
)

var features = []string{elicitation, sampling, logging}

// lastProtocolWithQuestions is the newest revision in which a server asks during a call. In later
// ones it ends the call and has the client send it again, which a protected call never is.
const lastProtocolWithQuestions = "2025-11-25"

// chooseFeatures takes those that the file names, or else those that the agent has and that are safe.
func (p *Proxy) chooseFeatures(ctx context.Context) {
	c := p.config
	if c.Pass != nil || p.agent == nil {
		p.features, p.asksInCalls = c.Pass, len(c.Pass) > 0
		return
	}
	can, initializes := p.agent.awaitGreeting(ctx)
	if initializes {
		p.features = []string{logging}
	}
	if !c.observeOnly && (!initializes || c.hasActingChores()) {
		return
	}
	if can.Elicitation != nil {
		p.features = append(p.features, elicitation)
	}
	if can.Sampling != nil {
		p.features = append(p.features, sampling)
	}
	p.asksInCalls = initializes && p.passesQuestions()
}

// hasActingChores reports whether a chore may cancel or repeat a call. Nobody can answer its questions, so
// it would stall here. And at a proxy that offers none, a repeat would do what the user had said no to.
func (c *Config) hasActingChores() bool {
	for _, provider := range c.Providers {
		repeats := provider.Check != nil && provider.Check.KeyLifetime.Duration > 0
		if repeats || provider.Cancel != nil {
			return true
		}
	}
	return false
}

func (p *Proxy) passes(feature string) bool { return slices.Contains(p.features, feature) }

func (p *Proxy) passesQuestions() bool { return p.passes(elicitation) || p.passes(sampling) }

// protocols returns the revisions that the proxy speaks on both sides, the newest first.
func (p *Proxy) protocols() []string {
	return slices.DeleteFunc(mcp.SupportedProtocolVersions(), func(revision string) bool {
		return p.asksInCalls && revision > lastProtocolWithQuestions
	})
}

// offerFeatures adds the chosen features to the options of the upstream's client.
func (p *Proxy) offerFeatures(options *mcp.ClientOptions, open *openCalls) {
	if p.passes(elicitation) {
		options.ElicitationHandler = questioner{p, open}.elicit
	}
	if p.passes(sampling) {
		options.CreateMessageHandler = questioner{p, open}.sample
	}
	if p.passes(logging) {
		options.LoggingMessageHandler = func(ctx context.Context, req *mcp.LoggingMessageRequest) {
			p.tell(func(s *mcp.ServerSession) error { return s.Log(ctx, req.Params) })
		}
	}
}

// A questioner passes on the questions of one connection.
type questioner struct {
	*Proxy
	open *openCalls
}

func (p questioner) elicit(ctx context.Context, req *mcp.ElicitRequest) (*mcp.ElicitResult, error) {
	if req.Params.Mode == "url" { // The user would answer on a web page, at any later time.
		return nil, errors.New("the proxy passes on no elicitation by URL")
	}
	return askAgent(ctx, p, func(ctx context.Context, agent *mcp.ServerSession) (*mcp.ElicitResult, error) {
		return agent.Elicit(ctx, req.Params)
	})
}

func (p questioner) sample(ctx context.Context, req *mcp.CreateMessageRequest) (*mcp.CreateMessageResult, error) {
	return askAgent(ctx, p, func(ctx context.Context, agent *mcp.ServerSession) (*mcp.CreateMessageResult, error) {
		hello := agent.InitializeParams()
		if hello == nil || hello.Capabilities == nil || hello.Capabilities.Sampling == nil {
			return nil, errors.New("client does not support sampling")
		}
		return agent.CreateMessage(ctx, req.Params)
	})
}

func askAgent[R any](ctx context.Context, p questioner, ask func(context.Context, *mcp.ServerSession) (*R, error)) (*R, error) {
	var reply *R
	askSession := func(ctx context.Context) (err error) {
		for agent := range p.server.Sessions() { // There is at most one.
			reply, err = ask(ctx, agent)
			return err
		}
		return errNoCall
	}
	var err error
	if p.config.observeOnly { // No slot is freed, so no answer can come too late.
		err = askSession(ctx)
	} else {
		err = p.open.ask(ctx, askSession)
	}
	if err != nil {
		return nil, unwrapped(err)
	}
	return reply, nil
}

// offersLogging reports whether the upstream has log messages for the agent.
func (p *Proxy) offersLogging() bool {
	hello := p.upstream.InitializeResult()
	hasLogging := hello.Capabilities != nil && hello.Capabilities.Logging != nil
	return p.passes(logging) && hasLogging && hello.ProtocolVersion <= lastProtocolWithQuestions
}

func (p *Proxy) announceLogging(to *mcp.ServerCapabilities) {
	if p.offersLogging() {
		to.Logging = &mcp.LoggingCapabilities{}
	}
}

// passLogLevel tells the upstream of a level that the agent sets. The SDK's server needs it as well.
func (p *Proxy) passLogLevel(next mcp.MethodHandler) mcp.MethodHandler {
	return func(ctx context.Context, method string, req mcp.Request) (mcp.Result, error) {
		params, setsLevel := req.GetParams().(*mcp.SetLoggingLevelParams)
		if setsLevel && params != nil && p.offersLogging() {
			p.logLevel.Store(&mcp.SetLoggingLevelParams{Level: params.Level})
			if err := p.forCalls.Load().SetLoggingLevel(ctx, &mcp.SetLoggingLevelParams{Level: params.Level}); err != nil {
				return nil, unwrapped(err)
			}
		}
		return next(ctx, method, req)
	}
}
