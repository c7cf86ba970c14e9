package gateway

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
	"intentledger/internal/tools/jsondoc"
	"intentledger/internal/tools/rules"
)

// The agent's own cancel is never forwarded, or the ledger would go on holding a slot for an effect that is gone. It only
// picks the effect: the one whose configured cancel is that request. The ledger then has that cancel made as a chore.

// cancelledBy returns the routes whose cancels have a request's form.
func (a *api) cancelledBy(method string, segments []string) []*route {
	return slices.DeleteFunc(slices.Clone(a.routes), func(r *route) bool { return r.Cancel == nil || !r.Cancel.pattern.matches(method, segments) })
}

// mayBeCancel reports a request that has all the fields of a route's cancel, and its fixed values, such as "status": "cancelled".
// isMarked says that there are such values.
func (r *route) mayBeCancel(q *request, header http.Header) (may, isMarked bool) {
	u := r.Cancel
	if !slices.Concat(u.path, u.query, u.Body.Refs(), slices.Concat(slices.Collect(maps.Values(u.Form))...)).Uses(rules.FromResult, rules.FromToken) {
		for name, value := range u.Headers { // Only those name the effect.
			if value.Uses(rules.FromResult, rules.FromToken) && header.Get(name) == "" {
				return false, false
			}
		}
	}
	given := q.innerValues()
	for where, value := range u.sample().innerValues() {
		isFixed := !strings.Contains(value, placeholder)
		if _, has := given[where]; isFixed && given[where] != value || !has && value != placeholder+rules.FromCancelKey {
			return false, false
		}
		isMarked = isMarked || isFixed
	}
	return true, isMarked
}

// cancelOrCall takes a request whose method and path are those of a route, and of some cancels too. If it were made as a
// call, the ledger would go on holding an effect that is gone. A follow-up is on record as what it is, so that does no harm.
func (c *call) cancelOrCall(ctx context.Context, cancelled []*route) *reply {
	whole, isMarked := *c.request, false
	whole.parsed = nil // Its route has read only some fields.
	cancelled = slices.DeleteFunc(cancelled, func(r *route) bool {
		may, marked := r.mayBeCancel(&whole, c.header)
		isMarked = isMarked || marked && r != c.route // A transfer back has the fixed values of any transfer.
		return !may || c.route.IsFollowUp()
	})
	if len(cancelled) > 0 {
		r := c.cancel(ctx, cancelled, &whole, c.header)
		if namesNone := slices.Contains([]string{"no_such_effect", "invalid", "unknown_header"}, r.problem.Error); isMarked || !namesNone {
			return r
		}
	}
	return c.perform(ctx)
}

func (g *Gateway) cancel(ctx context.Context, routes []*route, q *request, header http.Header) *reply {
	ctx, stop := context.WithTimeoutCause(ctx, g.config.Wait.Duration+rules.Slack, rules.ErrNoAnswer)
	defer stop()
	u := routes[0].Cancel
	task, err := u.taskOf(q, header)
	if err != nil {
		return refuse(http.StatusBadRequest, "invalid", "a cancel must say which task it is for, and %v. The gateway's file can name another place, as %s.cancel.task.", err, routes[0].key)
	}
	a := routes[0].api
	if names := slices.DeleteFunc(a.unexplained(routes[0].unstoredHeaders(header)), u.usesHeader); len(names) > 0 {
		return a.refuseHeaders(names)
	}
	if err := g.awaitProviders(ctx); err != nil {
		return g.ledgerRefusal(task, err)
	}
	isNamed := func(effect *client.Claim) bool {
		r, call := a.routeOf(effect)
		return slices.Contains(routes, r) && effect.Receipt != nil && r.hasHeadersOfCancel(header, call, effect) && r.isCancelledBy(q, call, effect)
	}
	mayBeNamed := func(effect *client.Claim) bool {
		if effect.State != v1.ClaimState_CLAIM_STATE_CLAIMED && effect.State != v1.ClaimState_CLAIM_STATE_IN_DOUBT {
			return isNamed(effect)
		}
		r, _ := a.routeOf(effect)
		return slices.Contains(routes, r)
	}
	found, err := g.claims(ctx, task, mayBeNamed)
	if err == nil && !slices.ContainsFunc(found, isNamed) {
		found, err = g.readTask(ctx, rules.AllClaims, task, mayBeNamed)
	}
	if err != nil {
		return g.ledgerRefusal(task, err)
	}
	for i, effect := range slices.Backward(found) {
		// A later call may have made anew what has gone, under the same name.
		if r, _ := a.routeOf(effect); isNamed(effect) && (i == len(found)-1 || effect.State != v1.ClaimState_CLAIM_STATE_COMPENSATED) {
			return g.undo(ctx, r, effect)
		}
	}
	if len(found) > 0 {
		return refuseForNow("unresolved", "task %q has a call whose outcome is not known yet, and this request may be its cancel. %s", task, repeatLater)
	}
	return refuse(http.StatusConflict, "no_such_effect", "task %q has nothing on record whose cancel is exactly this request, headers included. That is %q in the gateway's file.%s", task, u.Request, a.sameHeaders())
}

func (u *cancel) usesHeader(name string) bool {
	isNamed := func(own string) bool { return http.CanonicalHeaderKey(own) == name }
	return slices.Contains(u.Task, place{rules.FromHeader, name}.part()) || slices.ContainsFunc(rules.Sorted(u.Headers), isNamed)
}

// hasHeadersOfCancel is false if the agent may mean an effect with the same id in another account.
func (r *route) hasHeadersOfCancel(given http.Header, call *request, effect *client.Claim) bool {
	sent := r.api.accountHeaders(call)
	if wanted, err := r.fill(&r.Cancel.outline, call, effect); err == nil {
		maps.Copy(sent, r.api.accountHeaders(wanted))
	}
	for name, values := range sent {
		if given[name] != nil && values[0] != client.CancelKey(effect) && strings.Join(given[name], ", ") != values[0] {
			return false
		}
	}
	return r.api.hasStoredHeadersOf(call, given)
}

// taskOf reads a cancel's task. If the cancel's path quotes a value of the call, as in /orders/{body.order}/cancel, that part stands for it.
func (u *cancel) taskOf(q *request, header http.Header) (string, error) {
	values := q.scope(u.pattern)
	values[rules.FromHeader] = url.Values(header)
	task := slices.Clone(u.Task)
	for i, part := range task {
		if part.Source != "" && values.Value(rules.Part{Source: rules.FromPath, Path: part.String()}) != nil {
			task[i] = rules.Part{Source: rules.FromPath, Path: part.String()}
		}
	}
	return task.Fill(values)
}

// isCancelledBy is false if the agent gives anything that the file's cancel would drop, such as a partial amount.
func (r *route) isCancelledBy(given, call *request, effect *client.Claim) bool {
	wanted, err := r.fill(&r.Cancel.outline, call, effect)
	if err != nil {
		return false
	}
	givenPath, _ := splitPath(given.Path)
	wantedPath, _ := splitPath(wanted.Path)
	givenValues, wantedValues := given.values(), wanted.values()
	for where, value := range wantedValues {
		if givenValue, has := givenValues[where]; value != client.CancelKey(effect) && (!has || givenValue != value) {
			return false
		}
	}
	for where := range givenValues {
		if _, isWanted := wantedValues[where]; !isWanted && !slices.Contains(r.Cancel.Task, where.part()) && !r.api.setsCredential(where) {
			return false
		}
	}
	return given.Bytes == nil && slices.Equal(givenPath, wantedPath)
}

// values returns what the query and the body's outer fields say, each in one spelling.
func (q *request) values() map[place]string {
	all := map[place]string{}
	for source, text := range map[string]string{rules.FromQuery: q.Query, rules.FromBody: q.Form} {
		for name, values := range pairs(text) {
			if all[place{source, name}] = values[0]; len(values) > 1 {
				all[place{source, name}] = string(jsondoc.Encode(values))
			}
		}
	}
	fields, isObject := q.document().(jsondoc.Object)
	if !isObject && q.JSON != nil {
		all[place{source: rules.FromBody}] = string(q.JSON)
	}
	for name, value := range fields {
		if all[place{rules.FromBody, name}] = jsondoc.Scalar(value); jsondoc.Scalar(value) == "" {
			all[place{rules.FromBody, name}] = string(jsondoc.Encode(value))
		}
	}
	return all
}

// innerValues is values with each object's own fields in its place.
func (q *request) innerValues() map[place]string {
	all := q.values()
	var open func(name string, value any)
	open = func(name string, value any) {
		fields, isObject := value.(jsondoc.Object)
		if !isObject {
			all[place{rules.FromBody, name}] = cmp.Or(jsondoc.Scalar(value), string(jsondoc.Encode(value)))
			return
		}
		delete(all, place{rules.FromBody, name})
		for field, inner := range fields {
			open(strings.TrimPrefix(name+"."+field, "."), inner)
		}
	}
	if fields, isObject := q.document().(jsondoc.Object); isObject {
		open("", fields)
	}
	return all
}

func (g *Gateway) undo(ctx context.Context, r *route, effect *client.Claim) *reply {
	done := &reply{outcome: outcomeRepeated, status: firstStatus(r.Cancel.Cancelled), token: effect.Token, answer: &answer{body: []byte("{}")}}
	if effect.State == v1.ClaimState_CLAIM_STATE_COMPENSATED && effect.Ended {
		return done
	}
	if r.IsFollowUp() { // The ledger would cancel its whole sale.
		return refuse(http.StatusConflict, "kept", "a %s cannot be cancelled by itself, so it stands.", r.Purpose)
	}
	step := g.timed(client.Step{Task: effect.Task, Name: "cancel: " + client.CancelKey(effect)})
	step.LeaveUnfounded = true // What needed the effect is listed until another request puts it right.
	_, err := g.ledger.Run(ctx, step, func(ctx context.Context, a *client.Attempt) ([]byte, error) {
		done.outcome = outcomeDone
		_, err := a.Cancel(ctx, effect.Token)
		return nil, err
	})
	if err == nil && done.outcome == outcomeRepeated { // The step had finished, but its cancellation may have failed since.
		err = g.confirmGone(ctx, effect)
	}
	switch {
	case err == nil:
		return done
	case errors.Is(err, errCancelFailed):
		return refuse(http.StatusConflict, "kept", "%v. A person must undo it: see intentledger claims.", err)
	case done.outcome == outcomeDone && (errors.Is(err, client.ErrUnresolved) || rules.IsOutage(err) || ctx.Err() != nil):
		return &reply{
			outcome: outcomeUnknown, status: http.StatusGatewayTimeout, token: effect.Token, retryAfter: rules.Slack,
			problem: problem{Error: "unknown", Message: "Outcome unknown: the cancel may be under way. " + repeatLater},
		}
	}
	return g.ledgerRefusal(effect.Task, err)
}

var errCancelFailed = errors.New("an earlier cancel of this has failed at the API, so it stands")

func (g *Gateway) confirmGone(ctx context.Context, effect *client.Claim) error {
	isGone := func(claim *client.Claim) bool {
		return claim.Token == effect.Token && claim.State == v1.ClaimState_CLAIM_STATE_COMPENSATED
	}
	if isGone(effect) {
		return nil
	}
	gone, err := g.readTask(ctx, rules.AllClaims, effect.Task, isGone) // It may have gone just now.
	if err == nil && len(gone) == 0 {
		return errCancelFailed
	}
	return err
}
