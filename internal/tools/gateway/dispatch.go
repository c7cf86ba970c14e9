package gateway

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"intentledger/internal/tools/jsondoc"
	"intentledger/internal/tools/rules"
)

// dispatch returns nil if it has answered the request itself.
func (g *Gateway) dispatch(w http.ResponseWriter, r *http.Request) *reply {
	name, rest, _ := strings.Cut(strings.TrimPrefix(r.URL.EscapedPath(), "/"), "/")
	if server := g.servers[name]; server != nil {
		return g.withBody(w, r, mcp.DefaultMaxRequestBodyBytes, func([]byte) *reply { server.ServeHTTP(w, r); return nil })
	}
	a, path := g.config.APIs[name], "/"+rest
	if a == nil {
		return refuse(http.StatusNotFound, "no_such_api", "a path must start with the name of an API in the gateway's file: %s.", strings.Join(slices.Concat(rules.Sorted(g.config.APIs), rules.Sorted(g.servers)), ", "))
	}
	segments, ok := splitPath(path)
	if !ok {
		return refuse(http.StatusBadRequest, "invalid", "a path may not have . or .. as a part.")
	}
	if slices.ContainsFunc(methodOverrides, func(name string) bool { return r.Header[name] != nil }) || r.URL.RawQuery != "" && r.URL.Query().Has(methodField) {
		return refuseInput(errOverridesMethod)
	}
	route, cancelled := a.match(r.Method, segments), a.cancelledBy(r.Method, segments)
	readsAll := func(string) bool { return true }
	if route == nil && len(cancelled) > 0 {
		return g.withRequest(w, r, path, readsAll, func(q *request) *reply { return g.cancel(r.Context(), cancelled, q, r.Header) })
	}
	if route == nil && !a.passes(r.Method, segments) {
		return refuse(http.StatusForbidden, "no_such_route", "the gateway's file has %s %s under neither apis.%s.routes nor apis.%[3]s.pass, so it may act and is not protected.", r.Method, jsondoc.Clip(path), name)
	}
	if other := a.lookalike(r.Method, segments, route); other != nil {
		return refuse(http.StatusBadRequest, "invalid", "a server could take %s %s for %s, which is protected. Spell the path plainly.", r.Method, jsondoc.Clip(path), other)
	}
	if route == nil {
		return g.passUnlessOverridden(w, r, a, path)
	}
	return g.withRequest(w, r, path, route.touches, func(q *request) *reply {
		return (&call{Gateway: g, route: route, header: r.Header, request: q}).cancelOrCall(r.Context(), cancelled)
	})
}

func (a *api) passes(method string, segments []string) bool {
	return slices.ContainsFunc(a.passed, func(p pattern) bool { return p.matches(method, segments) })
}

// lookalike returns a route's or a cancel's pattern that a server may take a path for. own is the route that the path matches, if any.
func (a *api) lookalike(method string, segments []string, own *route) *pattern {
	loose := loosened(segments)
	if own != nil && own.pattern.matchesLoosely(method, loose) {
		return nil
	}
	for _, r := range a.routes {
		if r.pattern.matchesLoosely(method, loose) {
			return &r.pattern
		}
		if r.Cancel != nil && r.Cancel.pattern.matchesLoosely(method, loose) {
			return &r.Cancel.pattern
		}
	}
	return nil
}

// passUnlessOverridden reads a form first, since web frameworks take its method from there.
func (g *Gateway) passUnlessOverridden(w http.ResponseWriter, r *http.Request, to *api, path string) *reply {
	if r.Method != http.MethodPost || !strings.HasPrefix(strings.ToLower(r.Header.Get("Content-Type")), formType) || r.ContentLength > jsondoc.MaxPayload {
		g.pass(w, r, to, path)
		return nil
	}
	return g.withBody(w, r, jsondoc.MaxPayload, func(body []byte) *reply {
		if pairs(string(body)).Has(methodField) {
			return refuseInput(errOverridesMethod)
		}
		g.pass(w, r, to, path)
		return nil
	})
}

// withBody takes room for a request's body, and reads all of it in good time. It can then be read again.
func (g *Gateway) withBody(w http.ResponseWriter, r *http.Request, limit int64, serve func(body []byte) *reply) *reply {
	size := min(max(r.ContentLength, leastRoom), limit)
	if r.ContentLength < 0 {
		size = jsondoc.MaxPayload
	}
	if !g.room.TryAcquire(size) {
		return refuseForNow("overloaded", "the gateway has too many requests in progress. Repeat this one later.")
	}
	defer g.room.Release(size)
	control := http.NewResponseController(w)
	_ = control.SetReadDeadline(time.Now().Add(bodyTime)) // It fails only on a closed connection.
	body := bytes.NewBuffer(make([]byte, 0, min(max(r.ContentLength, 0), limit)+bytes.MinRead))
	_, err := body.ReadFrom(http.MaxBytesReader(w, r.Body, limit))
	if _, ok := errors.AsType[*http.MaxBytesError](err); ok {
		return tooLarge()
	} else if err != nil {
		return refuseInput(errors.New("the body did not arrive whole"))
	}
	_ = control.SetReadDeadline(time.Time{})
	r.Body = io.NopCloser(bytes.NewReader(body.Bytes()))
	return serve(body.Bytes())
}

// withRequest reads the whole of a request.
func (g *Gateway) withRequest(w http.ResponseWriter, r *http.Request, path string, reads func(field string) bool, serve func(*request) *reply) *reply {
	if encoding := r.Header.Get("Content-Encoding"); encoding != "" && encoding != "identity" {
		return refuse(http.StatusUnsupportedMediaType, "invalid", "the gateway must read the body, so it may not be compressed.")
	}
	return g.withBody(w, r, jsondoc.MaxPayload, func(body []byte) *reply {
		q := &request{Method: r.Method, Path: path, Query: r.URL.RawQuery, Headers: map[string]string{}}
		if err := checkPairs(q.Query); err != nil {
			return refuseInput(fmt.Errorf("the query cannot be read: %w", err))
		}
		if contentType := r.Header.Get("Content-Type"); contentType != "" {
			q.Headers["Content-Type"] = contentType
		}
		if err := q.setBody(body, reads); err != nil {
			return refuseInput(err)
		}
		return serve(q)
	})
}
