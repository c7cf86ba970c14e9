package mcpproxy

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"intentledger/internal/tools/jsondoc"

	"github.com/google/jsonschema-go/jsonschema"
	"github.com/modelcontextprotocol/go-sdk/mcp"
)

// A server can be redeployed under a running proxy, and most ignore an argument that they do not
// know. A call would then go out without its token, and no check could find it. So the proxy lists
// the tools again before each protected call and each chore.

// catalog is the upstream's tools at one moment.
type catalog struct {
	tools   map[string]*mcp.Tool
	encoded []byte                          // Of tools, to tell whether they have changed.
	schemas map[string]*jsonschema.Resolved // Of the protected tools' arguments.
}

// listUpstream reads the upstream's tools. Callers that come while a read is out share it.
func (p *Proxy) listUpstream(ctx context.Context) (*catalog, error) {
	read := p.listings.DoChan("", func() (any, error) {
		ctx, stop := context.WithTimeout(context.WithoutCancel(ctx), p.config.Timeout.Duration)
		defer stop()
		return p.readCatalog(ctx)
	})
	select {
	case result := <-read:
		listed, _ := result.Val.(*catalog)
		return listed, result.Err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

func (p *Proxy) readCatalog(ctx context.Context) (*catalog, error) {
	ctx, delivery := withDelivery(ctx, listsTools)
	now := &catalog{tools: map[string]*mcp.Tool{}, schemas: map[string]*jsonschema.Resolved{}}
	for t, err := range p.upstream.Tools(ctx, nil) {
		if err != nil {
			return nil, delivery.explain(err)
		}
		now.tools[t.Name] = t
	}
	now.encoded = jsondoc.Encode(now.tools)
	if last := p.catalog.Load(); last != nil && bytes.Equal(last.encoded, now.encoded) {
		return last, nil
	}
	for name := range p.config.Tools {
		if now.tools[name] == nil {
			continue
		}
		var err error
		if now.schemas[name], err = validator(now.tools[name].InputSchema); err != nil {
			p.log.Warn("arguments will not be checked against the tool's schema", "tool", name, "error", err)
		}
	}
	p.catalog.Store(now)
	return now, nil
}

var errMisfit = errors.New("the server's tools have changed, and no longer fit the proxy's configuration")

// stillFits returns an error unless the upstream's tools, as they are now, pass a part of Config.fit.
func (p *Proxy) stillFits(ctx context.Context, part func(*fitting)) error {
	now, err := p.listUpstream(ctx)
	if err != nil {
		return err
	}
	f := fitting{config: p.config, tools: now.tools}
	part(&f)
	if err := errors.Join(f.Mistakes...); err != nil {
		p.log.Error("calls are refused until the file fits the upstream again", "error", err)
		return fmt.Errorf("%w (%w)", errMisfit, err)
	}
	return nil
}
