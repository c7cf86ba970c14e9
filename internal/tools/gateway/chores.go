package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"intentledger/client"
	"intentledger/client/checks"
	"intentledger/internal/tools/jsondoc"
	"intentledger/internal/tools/rules"
)

// nameProviders makes an API one provider of the ledger's. But what becomes of a call in doubt is a provider's
// setting, so if the routes differ in that, those without a check get a provider of their own. A follow-up must be at its sale's.
func (a *api) nameProviders() {
	plain := assumed
	for _, r := range a.routes {
		plain = min(plain, r.doubtClass())
	}
	nameOf := func(r *route) string {
		if r.doubtClass() == plain {
			return cmp.Or(r.Provider, a.name)
		}
		return cmp.Or(r.Provider, a.name+suffixes[r.doubtClass()])
	}
	sales := slices.DeleteFunc(slices.Clone(a.routes), func(r *route) bool { return r.Purpose == "" || r.IsFollowUp() })
	for _, r := range a.routes {
		hasSales := slices.ContainsFunc(sales, func(sale *route) bool { return nameOf(sale) == nameOf(r) })
		if r.Provider == "" && r.IsFollowUp() && r.OutsideSale == nil && len(sales) > 0 && !hasSales {
			r.Provider = nameOf(sales[0])
		}
		r.Provider = nameOf(r)
	}
}

// A doubtClass is how a call in doubt is settled.
type doubtClass int

const (
	checked doubtClass = iota
	unchecked
	assumed
)

var suffixes = []string{checked: "", unchecked: "-unchecked", assumed: "-assumed"}

// mayHaveBeenAt allows for a route that has changed its class since.
func (r *route) mayHaveBeenAt(provider string) bool {
	suffix, isOfAPI := strings.CutPrefix(provider, r.api.name)
	return provider == r.Provider || isOfAPI && slices.Contains(suffixes, suffix)
}

func (r *route) doubtClass() doubtClass {
	switch {
	case r.Check != nil:
		return checked
	case r.IfUnknown == "assume_done":
		return assumed
	}
	return unchecked
}

func (r *route) isLookup() bool { return r.Check != nil && !r.Check.NeedsToken() }

func (a *api) validateProviders(m *rules.Mistakes, key string) {
	hasLookup, hasBound := slices.ContainsFunc(a.routes, (*route).isLookup), a.LateCallBound.Duration > 0
	m.Add(hasLookup && !hasBound, key+".late_call_bound",
		`is needed with a check that searches: the longest that a call can take to show there, such as "5m". Only after that does a miss prove anything`)
	m.Add(!hasLookup && hasBound, key+".late_call_bound", "applies only to a check with absent, and without key_lifetime")
	for _, r := range a.routes {
		peers := slices.DeleteFunc(a.routesOf(r.Provider), (*route).IsFollowUp)
		if !r.IsFollowUp() {
			m.Add(peers[0].doubtClass() != r.doubtClass(), r.key+".provider", "is that of %s, which settles a call in doubt in another way", peers[0].key)
		}
	}
}

func (a *api) routesOf(provider string) []*route {
	return slices.DeleteFunc(slices.Clone(a.routes), func(r *route) bool { return r.Provider != provider })
}

// providers returns the ledger's providers for all the APIs, with their chores.
func (g *Gateway) providers() (all []client.Provider) {
	for _, name := range rules.Sorted(g.config.APIs) {
		a := g.config.APIs[name]
		for _, r := range a.routes {
			if a.routesOf(r.Provider)[0] == r {
				all = append(all, duties{g, a}.provider(r.Provider))
			}
		}
	}
	return all
}

// duties does the chores of one API. It is a rules.Sender.
type duties struct {
	*Gateway
	api *api
}

func (d duties) provider(name string) client.Provider {
	p := client.Provider{
		Name: name, Capacity: d.api.Capacity, MaxChecksPerSecond: d.api.MaxChecksPerS, PendingCheck: d.api.PendingCheck.Duration,
		Check:         checks.Opaque,                                                                              // So that callers hear at once that a person is needed, and the cluster may have kept stricter settings.
		NothingToUndo: true, LeavesToOthers: d.leavesToOthers, Timeout: 2*d.config.Timeout.Duration + rules.Slack, // A repeat, and then a search.
	}
	repeats := false
	for _, r := range d.api.routesOf(name) {
		p.NothingToUndo = p.NothingToUndo && r.NothingToUndo
		if r.Cancel != nil {
			p.Cancel = checks.Cancel(d.undo)
		}
		switch r.doubtClass() {
		case checked:
			p.Check, p.NeedsToken, repeats = d.check, p.NeedsToken || r.Check.NeedsToken(), repeats || r.Check.Repeats()
		case assumed:
			p.IfUnknown = client.AssumeDone
		}
		if r.isLookup() {
			p.LateCallBound = d.api.LateCallBound.Duration
		}
	}
	p.Fencing = p.NeedsToken && !repeats
	return p
}

// routeOf is nil unless one of the API's routes made the claim.
func (a *api) routeOf(claim *client.Claim) (*route, *request) {
	q := storedRequest(claim)
	if q == nil {
		return nil, nil
	}
	segments, ok := splitPath(q.Path)
	if r := a.match(q.Method, segments); ok && r != nil && r.mayHaveBeenAt(claim.Provider) {
		q.parsed, _ = jsondoc.ParseOuter(q.JSON, r.touches) // As at the first send, so that a repeat is spelled alike.
		return r, q
	}
	return nil, nil
}

func (a *api) match(method string, segments []string) *route {
	for _, r := range a.routes {
		if r.pattern.matches(method, segments) {
			return r
		}
	}
	return nil
}

func (r *route) scopeOf(call *request, claim *client.Claim) rules.Scope {
	values := call.scope(r.pattern)
	values[rules.FromToken], values[rules.FromCancelKey], values[rules.FromResult] = claim.Token, client.CancelKey(claim), stored(claim.Receipt).Document()
	return values
}

// fill makes the request of a chore. It has the call's store_headers, so that searches in two accounts differ.
func (r *route) fill(o *outline, call *request, claim *client.Claim) (*request, error) {
	q, err := o.fill(r.scopeOf(call, claim))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", o.Request, err)
	}
	for _, name := range r.api.StoreHeaders {
		if value, has := call.Headers[name]; has {
			q.Headers[name] = value
		}
	}
	return q, nil
}

var errNoRoute = errors.New("the claim is not for a route of this file that has a check")

// canFind returns why a check or a cancel could miss a call's effect, or meet another. The file may have changed since the call.
func (r *route) canFind(call *request, byToken bool) error {
	if byToken && (r.Token == nil || call.TokenAt != r.Token.String()) {
		return errors.New("the call did not carry its token where the file now puts it, so a person must settle it")
	}
	if names := r.api.unexplained(call.Unstored); len(names) > 0 {
		return fmt.Errorf("the call had headers that are neither stored nor under pass_headers, so a person must settle it: %s", strings.Join(names, ", "))
	}
	return nil
}

func (d duties) leavesToOthers(_ context.Context, claim *client.Claim, cancels bool) bool {
	r, call := d.api.routeOf(claim)
	return r == nil || cancels && !r.canUndo(claim, call)
}

func (d duties) check(ctx context.Context, claim *client.Claim) (client.Finding, error) {
	r, call := d.api.routeOf(claim)
	if r == nil || r.Check == nil {
		return client.Finding{Outcome: client.Unknown}, errNoRoute
	}
	if err := r.canFind(call, !r.Check.CanGoWithoutToken()); err != nil {
		return client.Finding{Outcome: client.Unknown}, err
	}
	return d.checker(r).Find(ctx, claim)
}

func (d duties) checker(r *route) rules.Checker {
	return rules.Checker{Check: &r.Check.Check, Sender: d, Searches: r.Check.Request != "", Throttled: d.api.Throttled, Ledger: d.ledger, Log: d.log}
}

func (d duties) searchRequest(claim *client.Claim) (*request, error) {
	r, call := d.api.routeOf(claim)
	if r == nil || r.Check == nil || r.Check.Request == "" {
		return nil, errNoRoute
	}
	return r.fill(&r.Check.outline, call, claim)
}

func (d duties) SearchFor(claim *client.Claim) (string, error) {
	q, err := d.searchRequest(claim)
	if err != nil {
		return "", err
	}
	return string(q.encode()), nil
}

func (d duties) Asked(claim *client.Claim) rules.Asked {
	r, call := d.api.routeOf(claim)
	if r == nil || r.Check == nil {
		return rules.Asked{}
	}
	call.parsed = nil // All of it is wanted.
	body, isObject := call.document().(jsondoc.Object)
	if !isObject {
		body = jsondoc.Object{"": call.document()}
	}
	asked := rules.Asked{Values: jsondoc.Merged(body, nil), Searched: rules.PathsIn(r.Check.refs), Owners: r.pattern.names()}
	segments, _ := splitPath(call.Path)
	for _, flat := range []url.Values{call.fields(), pairs(call.Query), r.pattern.values(segments)} {
		for name, given := range flat {
			all := []any{asked.Values[name]}
			for _, value := range given {
				all = append(all, value)
			}
			asked.Values[name] = all
		}
	}
	if r.Token != nil && call.TokenAt == r.Token.String() {
		asked.Values, asked.Searched = jsondoc.With(asked.Values, r.Token.name, claim.Token), append(asked.Searched, r.Token.name)
	}
	return asked
}

func (d duties) Search(ctx context.Context, claim *client.Claim) (rules.Answer, error) {
	q, err := d.searchRequest(claim)
	if err != nil {
		return nil, err
	}
	header := d.api.accountHeaders(storedRequest(claim))
	header.Set("Cache-Control", "no-cache")
	a := d.send(ctx, d.api, q, header).heldDuring(ctx)
	a.mayBeStale = cmp.Or(a.header.Get("Age"), "0") != "0"
	return a, nil
}

func (d duties) Repeat(ctx context.Context, claim *client.Claim) (rules.Answer, error) {
	r, call := d.api.routeOf(claim) // check has found it.
	return d.send(ctx, d.api, call, http.Header{}, r.withToken(claim.Token)...).heldDuring(ctx), nil
}

func (r *route) withToken(token string) []placed {
	if r.Token == nil {
		return nil
	}
	return []placed{{*r.Token, token}}
}

func (d duties) RuleOf(claim *client.Claim) *rules.Rule {
	if r, _ := d.api.routeOf(claim); r != nil {
		return &r.Rule
	}
	return nil
}

func (duties) Stored(receipt []byte) rules.Answer { return stored(receipt) }

// canUndo is false for a sale that has been followed up, since the cancel's templates read only one call, and for
// an assumed effect, which has no answer to read.
func (r *route) canUndo(claim *client.Claim, call *request) bool {
	return r.Cancel != nil && !claim.Assumed && len(claim.Amended) == 0 && !rules.CouldBeReplayed(r.Cancel.refs, claim) &&
		!rules.IsMasked(r.Cancel.refs, r.scopeOf(call, claim)) && !r.PassesOldAmount(r.Cancel.refs, r.scopeOf(call, claim), claim) && r.canFind(call, !r.Cancel.refs.Uses(rules.FromResult)) == nil
}

func (d duties) undo(ctx context.Context, claim *client.Claim) (fee int64, _ error) {
	r, call := d.api.routeOf(claim)
	if r == nil || !r.canUndo(claim, call) || r.Check != nil && !r.Check.MayUndo(claim) {
		return 0, checks.ErrKept
	}
	q, err := r.fill(&r.Cancel.outline, call, claim)
	if err != nil {
		return 0, err
	}
	err = r.Cancel.Read(d.send(ctx, d.api, q, d.api.accountHeaders(call)).heldDuring(ctx), d.api.Throttled)
	if err != nil || r.Check == nil || r.canFind(call, !r.Check.CanGoWithoutToken()) != nil {
		return 0, err
	}
	return 0, d.checker(r).EndedByCancel(ctx, claim)
}
