package gateway

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/segmentio/encoding/json"

	"intentledger/client"
	"intentledger/internal/tools/jsondoc"
	"intentledger/internal/tools/rules"
)

// The values of the outcome header.
const (
	outcomeDone     = "done"
	outcomePending  = "pending"
	outcomeRepeated = "repeated"
	outcomeKept     = "kept"
	outcomeAssumed  = "assumed"
	outcomeDeclined = "declined"
	outcomeRefused  = "refused"
	outcomeUnknown  = "unknown"
)

// reply is what the agent is told: an answer of the API's, or else the gateway's own problem.
type reply struct {
	outcome    string
	status     int
	token      string
	answer     *answer
	problem    problem
	retryAfter time.Duration
}

type problem struct {
	Error   string          `json:"error"`
	Message string          `json:"message"`
	Stands  json.RawMessage `json:"stands,omitempty"` // The API's answer to the request that is in the way.
	Despite string          `json:"despite,omitempty"`
}

func (r *reply) Error() string { return r.problem.Message }

// refuse says that nothing was sent to the API, or that it had no effect.
func refuse(status int, code, format string, args ...any) *reply {
	return &reply{outcome: outcomeRefused, status: status, problem: problem{Error: code, Message: "Not done: " + fmt.Sprintf(format, args...)}}
}

// refuseForNow is for what may pass.
func refuseForNow(code, format string, args ...any) *reply {
	r := refuse(http.StatusServiceUnavailable, code, format, args...)
	r.retryAfter = time.Second
	return r
}

func refuseInput(err error) *reply {
	if _, missing := errors.AsType[rules.Missing](err); missing {
		return refuse(http.StatusBadRequest, "invalid", "%v. The gateway needs it to tell a retry from a new request, so give the same value on every retry.", err)
	}
	return refuse(http.StatusBadRequest, "invalid", "%v.", err)
}

func tooLarge() *reply {
	return refuse(http.StatusRequestEntityTooLarge, "too_large", "the ledger stores a protected request, and takes at most 1 MiB, with its path and its stored headers.")
}

// shownTo gives Stripe's libraries the form in which that API reports errors. They take a text in error for OAuth's, and crash on it.
func (p problem) shownTo(agent *http.Request) any {
	if agent.Header.Get("X-Stripe-Client-User-Agent") == "" {
		return p
	}
	return jsondoc.Object{"error": struct {
		Type string `json:"type"`
		Code string `json:"code"`
		problem
	}{"api_error", p.Error, p}}
}

func (r *reply) write(w http.ResponseWriter, agent *http.Request) {
	header, body := w.Header(), []byte(nil)
	if a := r.answer; a != nil {
		copyHeaders(header, a.header)
		if body = a.body; a.status == 0 && header.Get("Content-Type") == "" && jsondoc.Valid(body) {
			header.Set("Content-Type", "application/json")
		}
		if a.shortened {
			header.Set(ownPrefix+"Shortened", "true")
			header.Set("Content-Type", "application/json")
		}
	} else {
		header.Set("Content-Type", "application/json")
		body = append(jsondoc.Encode(r.problem.shownTo(agent)), '\n')
	}
	header.Set(outcomeHeader, r.outcome)
	if r.token != "" {
		header.Set(tokenHeader, r.token)
	}
	if r.retryAfter > 0 {
		header.Set("Retry-After", strconv.Itoa(int((r.retryAfter+time.Second-1)/time.Second)))
	}
	header.Set("Content-Length", strconv.Itoa(len(body)))
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(bodyTime)) // It fails only on a closed connection.
	w.WriteHeader(r.status)
	_, _ = w.Write(body) // The agent may have died.
}

// replyTo takes the step's effect, or why there is none. The agent gets the API's own answer wherever that tells the whole story.
func (c *call) replyTo(effect *client.Claim, err error) *reply {
	switch a := c.Answer; c.Outcome(effect, err) {
	case rules.Made:
		return c.replyWith(effect, a)
	case rules.Found, rules.MadeBefore:
		return c.replyWith(effect, stored(effect.Receipt))
	case rules.Assumed:
		return c.replyWith(effect, &answer{body: []byte("{}")})
	case rules.Gone:
		return refuse(http.StatusConflict, "changed", "the call took effect, but it has since failed or been cancelled. Check what it was for before you repeat it.")
	case rules.Unsent:
		return c.refusal(err)
	case rules.UnsentUnheard:
		return c.unknown("the call has not been sent, but the ledger could not be told so, and may yet have it made")
	case rules.NeverRan, rules.Declined, rules.NoEffect:
		return c.notPerformed()
	}
	return c.unknown("the call may have taken effect (its answer: " + c.Answer.summary() + ")")
}

// replyWith takes an effect that stands, and its answer.
func (c *call) replyWith(effect *client.Claim, a *answer) *reply {
	r := &reply{outcome: outcomeDone, token: effect.Token, answer: a, status: cmp.Or(a.status, firstStatus(c.route.Done))}
	if effect.Token != c.Token {
		switch hasNames, isSame := c.compareWith(effect); {
		case isSame:
			r.outcome = outcomeRepeated
		case hasNames && c.route.keeps():
			r.outcome = outcomeKept
		default:
			return c.refuseSecond(effect)
		}
	}
	if effect.Assumed {
		r.outcome = outcomeAssumed
	}
	if effect.Pending && r.outcome != outcomeKept {
		r.outcome = outcomePending
	}
	if r.status/100 == 3 {
		c.leadThroughGateway(r)
	}
	return r
}

// compareWith says whether the request that made an effect had this one's route and names, and whether it was this very request.
// The ledger takes ids that differ only in case for one, and a request for the second must not be given the first's answer.
func (c *call) compareWith(effect *client.Claim) (hasNames, isSame bool) {
	r, q := c.route, c.request
	if !effect.Intent.Span.EqualVT(c.effect.Intent.Span) {
		return false, false
	}
	if r.isImport(effect) {
		return rules.SameName(effect.Intent.Subject, c.effect.Intent.Subject), q.hasBody(effect.Request, r.Token)
	}
	maker, earlier := r.api.routeOf(effect)
	if maker != r || earlier.Displaced != "" && earlier.Displaced != q.Displaced {
		return false, false
	}
	its, ours := earlier.scope(r.pattern), q.scope(r.pattern)
	if slices.ContainsFunc(r.namesOfCall(), func(p rules.Part) bool { return jsondoc.Scalar(its.Value(p)) != jsondoc.Scalar(ours.Value(p)) }) {
		return false, false
	}
	return true, q.repeats(earlier) && len(r.api.differingHeaders(q, earlier)) == 0
}

// isImport reports an effect at the route's API that no gateway made, such as one that a person or a statement has put on record.
func (r *route) isImport(effect *client.Claim) bool {
	return r.mayHaveBeenAt(effect.Provider) && storedRequest(effect) == nil
}

// namesOfCall are the values of a request that choose its slot and its sale.
func (r *route) namesOfCall() []rules.Part {
	names := slices.Concat(r.Subject.Refs(), r.Key.Refs())
	for where := range r.sale {
		names = append(names, where.part())
	}
	return names
}

// refuseSecond is for a request that could be a reworded retry, or a second request.
func (c *call) refuseSecond(effect *client.Claim) *reply {
	r := refuse(http.StatusConflict, "differs", "task %q already has %s, by another request. If this one is a retry, use what stands. If it is a second request, give it another %s.",
		c.step.Task, describe(effect), c.route.whatNamesACall())
	r.token = effect.Token
	maker, earlier := c.route.api.routeOf(effect)
	if maker != nil {
		if names := c.route.api.differingHeaders(c.request, earlier); len(names) > 0 {
			r.problem.Message += " It differs in the headers " + strings.Join(names, ", ") + ". If those do not matter, it is a retry, and the gateway's file should list them under pass_headers."
			if slices.ContainsFunc(names, func(name string) bool { return rules.SecretName.MatchString(name) || namesAccount.MatchString(name) }) {
				return r // The answer may be another account's.
			}
		}
	}
	// Another program's receipt may hold anything.
	if body := stored(effect.Receipt).body; (maker != nil || c.route.isImport(effect)) && jsondoc.Valid(body) {
		r.problem.Stands = bytes.TrimSpace(body)
	}
	return r
}

func describe(effect *client.Claim) string {
	return fmt.Sprintf("%q for %q", effect.Intent.GetKind(), effect.Intent.GetSubject())
}

// whatNamesACall is the part of a request by which the gateway tells a second one from a retry.
func (r *route) whatNamesACall() string {
	for _, t := range []rules.Template{r.Step, r.Key, r.Subject, r.Task} {
		var names []string
		for _, ref := range t.Refs() {
			names = append(names, ref.String())
		}
		if names != nil {
			return strings.Join(names, " or ")
		}
	}
	return "task"
}

const repeatLater = "Do not try an alternative. Repeat this request later, which is safe."

// notPerformed is for a call that is on record as having done nothing. A redirect would lead the agent past the gateway.
func (c *call) notPerformed() *reply {
	a := c.Answer
	if a.err == nil && a.status/100 != 3 && (a.NeverRan() != nil || c.route.WasDeclined(a)) {
		return &reply{outcome: outcomeDeclined, status: a.status, answer: a}
	}
	if a.status/100 == 3 {
		c.warnings.Do(func() {
			c.log.Warn("an API answers with a redirect, so its url may be out of date", "api", c.route.api.name, "status", a.status)
		})
	}
	r := refuse(http.StatusBadGateway, "not_performed", "the call failed (%s), and is known to have had no effect. You may try again, or choose something else.", a.summary())
	r.retryAfter = time.Second
	return r
}

func (c *call) unknown(why string) *reply {
	advice := repeatLater
	if c.route.Check == nil && c.Answer != nil && c.Answer.NeverRan() == nil && !c.route.Succeeded(c.Answer) && !c.route.WasDeclined(c.Answer) {
		advice = "Do not try an alternative. This route has no check, so a person must settle the call: see intentledger claims."
	}
	return &reply{
		outcome: outcomeUnknown, status: http.StatusGatewayTimeout, token: c.Token, retryAfter: time.Second,
		problem: problem{Error: "unknown", Message: "Outcome unknown: " + why + ". " + advice},
	}
}
