package gateway

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"regexp"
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

// idempotencyKey matches the usual names of such a header, as X-Idempotency-Key and PayPal-Request-Id.
var idempotencyKey = regexp.MustCompile(`Idempoten|Request-Id`)

// newWithEachTry matches the usual names of headers that say nothing of what a request asks for, or of whose it is.
var newWithEachTry = regexp.MustCompile(idempotencyKey.String() + `|Retry|Attempt|Invocation|Sdk-Request|Nonce|Timestamp|(Amz|Ms|Goog)-Date|Signature|` +
	`(?i:trace)|Span|Correlation|Newrelic|Cf-Ray|Amz-Cf-Id|Azure-Ref|(Request|Queue)-Start|(Client|Connecting)-Ip`)

// namesAccount matches the usual names of headers that choose one, besides credentials.
var namesAccount = regexp.MustCompile(`Tenant|Account|Org|User|Customer|Workspace|Project|Shop|Behalf`)

// methodField overrides the method too, in a query or a body.
const methodField = "_method"

var errOverridesMethod = errors.New("a request may not override its method")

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

// unstoredHeaders names those of an agent's headers that reach the API, are not known to be harmless, and are not stored.
func (r *route) unstoredHeaders(header http.Header) (names []string) {
	for name := range header {
		where := place{rules.FromHeader, name}
		isReplaced := r.api.setsCredential(where) || r.Token != nil && *r.Token == where
		if !isReplaced && !isOwnHeader(name) && !r.storesHeader(name) && !isListed(harmlessHeaders, name) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// unexplained returns the unstored headers that a check or a cancel may not go without. One may choose the account,
// and a search in another account would miss the call, which would then be made twice.
func (a *api) unexplained(unstored []string) []string {
	return slices.DeleteFunc(slices.Clone(unstored), func(name string) bool { return isListed(a.PassHeaders, name) })
}

// compared returns the unstored headers that a repeat must share with the first request, since they may choose the account.
func (a *api) compared(unstored []string) []string {
	return slices.DeleteFunc(a.unexplained(unstored), func(name string) bool {
		return newWithEachTry.MatchString(name) || a.setsCredential(place{rules.FromHeader, name})
	})
}

// digestHeaders keeps 32 bits of each, which are others in each task.
func (a *api) digestHeaders(task string, unstored []string, header http.Header) map[string]string {
	digests := map[string]string{}
	for _, name := range a.compared(unstored) {
		digests[name] = fmt.Sprintf("%.4x", sha256.Sum256(fmt.Appendf(nil, "%q %q", task, header[name])))
	}
	return digests
}

// differingHeaders returns the unstored ones that only one of two requests has, or that are known to have other values.
func (a *api) differingHeaders(q, earlier *request) []string {
	names := a.compared(slices.Concat(q.Unstored, earlier.Unstored))
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool {
		digest, isKnown := earlier.Digests[name]
		return slices.Contains(q.Unstored, name) && slices.Contains(earlier.Unstored, name) && (!isKnown || digest == q.Digests[name])
	})
}

func (a *api) refuseHeaders(names []string) *reply {
	return refuse(http.StatusBadRequest, "unknown_header", "the gateway's checks and cancels would go without these headers: %s. Leave them out, or list each in the "+
		"gateway's file under apis.%s: in credentials if it is a secret, in store_headers if it changes what the request does, or else in pass_headers.", strings.Join(names, ", "), a.name)
}

// accountHeaders returns the stored headers of a call that may have chosen its account. Its checks and cancels go with them.
// They leave out its idempotency key, for which an API would give the call's own answer again.
func (a *api) accountHeaders(call *request) http.Header {
	header := http.Header{}
	for name, value := range call.Headers {
		isPassed := isOwnHeader(name) || isListed(harmlessHeaders, name) || isListed(a.PassHeaders, name) || idempotencyKey.MatchString(name)
		if !isPassed || slices.Contains(a.StoreHeaders, name) {
			header.Set(name, value)
		}
	}
	return header
}

// hasStoredHeadersOf reports whether a request that names an earlier call's effect is for the same account. Ids may count from 1 in each.
func (a *api) hasStoredHeadersOf(call *request, given http.Header) bool {
	return !slices.ContainsFunc(a.StoreHeaders, func(name string) bool { return strings.Join(given[name], ", ") != call.Headers[name] })
}

// sameHeaders is advice for a request that names no effect on record.
func (a *api) sameHeaders() string {
	if a.StoreHeaders == nil {
		return ""
	}
	return " It must have the same " + strings.Join(a.StoreHeaders, " and ") + " as the call that made it."
}

// copyHeaders copies those that belong to the message itself.
func copyHeaders(to, from http.Header) {
	for name, values := range from {
		if !isOwnHeader(name) {
			to[name] = values
		}
	}
}
