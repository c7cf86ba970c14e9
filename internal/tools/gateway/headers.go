package gateway

import (
	"net/http"
	"slices"
	"strings"

	"intentledger/internal/tools/rules"
)

// The gateway's own headers. None goes on to an API.
const (
	ownPrefix     = "Intentledger-"
	taskHeader    = ownPrefix + "Task"
	keyHeader     = ownPrefix + "Key"
	despiteHeader = ownPrefix + "Despite"
	outcomeHeader = ownPrefix + "Outcome"
	tokenHeader   = ownPrefix + "Token"
)

// connectionHeaders describe one connection, or a body's form on it.
var connectionHeaders = []string{
	"Connection", "Proxy-Connection", "Keep-Alive", "Proxy-Authenticate", "Proxy-Authorization", "Te", "Trailer", "Transfer-Encoding",
	"Upgrade", "Http2-Settings", "Host", "Expect", "Content-Length", "Accept-Encoding", "Forwarded", "Via", "X-Real-Ip",
}

// harmlessHeaders never choose an account, nor change what a request does. A final * stands for any ending.
var harmlessHeaders = []string{
	"Content-Type", "Accept", "Accept-Charset", "Accept-Language", "Cache-Control", "Pragma", "User-Agent", "Sec-Fetch-*", "Date", "Referer",
	"Traceparent", "Tracestate", "Baggage", "B3", "X-B3-*", "Sentry-Trace", "X-Datadog-*", "X-Amzn-Trace-Id", "X-Envoy-*",
	"X-Request-Id", "X-Correlation-Id", "X-Stainless-*", "X-Stripe-Client-*",
}

// methodOverrides would make a request another than its route says.
var methodOverrides = []string{"X-Http-Method-Override", "X-Http-Method", "X-Method-Override"}

func isOwnHeader(name string) bool {
	return strings.HasPrefix(name, ownPrefix) || strings.HasPrefix(name, "X-Forwarded-") || slices.Contains(connectionHeaders, name)
}

func isListed(list []string, name string) bool {
	return slices.ContainsFunc(list, func(entry string) bool {
		start, open := strings.CutSuffix(entry, "*")
		return entry == name || open && strings.HasPrefix(name, start)
	})
}

func (a *api) validateHeaders(m *rules.Mistakes, key string) {
	for i, name := range a.PassHeaders {
		a.PassHeaders[i] = http.CanonicalHeaderKey(name)
		m.Add(!headerName.MatchString(name), key+".pass_headers", "%q is no header's name", name)
	}
	for i, name := range a.StoreHeaders {
		where, err := parsePlace(rules.FromHeader + "." + name)
		a.StoreHeaders[i] = where.name
		m.Add(err != nil || strings.Contains(name, "*"), key+".store_headers", "%q is not the name of a header that can be stored", name)
		m.Add(a.isCredential(where), key+".store_headers", "%q is a credential; give it under credentials, which are never stored", name)
	}
}

// storesHeader reports whether the ledger's copy of a request has a header other than its type, and so whether a check can use it.
func (r *route) storesHeader(name string) bool {
	return slices.Contains(r.api.StoreHeaders, name) || slices.Contains(r.reads, place{rules.FromHeader, name}.part())
}

// unexplainedHeaders are those that a check or a cancel would go without. One may choose the account, and a search
// in another account would miss the call, which would then be made twice.
func (r *route) unexplainedHeaders(header http.Header) (names []string) {
	if !r.hasChores() {
		return nil
	}
	for name := range header {
		where := place{rules.FromHeader, name}
		isReplaced := r.api.setsCredential(where) || r.Token != nil && *r.Token == where
		if !isReplaced && !isOwnHeader(name) && !r.storesHeader(name) && !isListed(harmlessHeaders, name) && !isListed(r.api.PassHeaders, name) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// copyHeaders copies those that belong to the message itself.
func copyHeaders(to, from http.Header) {
	for name, values := range from {
		if !isOwnHeader(name) {
			to[name] = values
		}
	}
}
