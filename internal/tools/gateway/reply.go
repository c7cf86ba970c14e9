package gateway

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/segmentio/encoding/json"

	v1 "intentledger/api/intentledger/v1"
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
	return refuse(http.StatusRequestEntityTooLarge, "too_large", "the ledger stores a protected request, and takes at most 1 MiB of JSON or a form, or 750 KiB of anything else.")
}

func (r *reply) write(w http.ResponseWriter) {
	header, body := w.Header(), []byte(nil)
	if a := r.answer; a != nil {
		copyHeaders(header, a.header)
		if body = a.body; a.status == 0 && header.Get("Content-Type") == "" && json.Valid(body) {
			header.Set("Content-Type", "application/json")
		}
		if a.shortened {
			header.Set(ownPrefix+"Shortened", "true")
			header.Set("Content-Type", "application/json")
		}
	} else {
		header.Set("Content-Type", "application/json")
		body = append(jsondoc.Encode(r.problem), '\n')
	}
	header.Set(outcomeHeader, r.outcome)
	if r.token != "" {
		header.Set(tokenHeader, r.token)
	}
	if r.retryAfter > 0 {
		header.Set("Retry-After", strconv.Itoa(int((r.retryAfter+time.Second-1)/time.Second)))
	}
	header.Set("Content-Length", strconv.Itoa(len(body)))
	w.WriteHeader(r.status)
	_, _ = w.Write(body) // The agent may have died.
}

// replyWith takes the step's effect. The agent gets the API's own answer wherever that tells the whole story.
func (c *call) replyWith(effect *client.Claim) *reply {
	r := &reply{outcome: outcomeDone, token: effect.Token, answer: c.answer}
	if !isInForce(effect) {
		return refuse(http.StatusConflict, "changed", "the call took effect, but that has since been cancelled or has ended. Repeat the request to learn what stands.")
	}
	if effect.Token != c.token {
		switch earlier := c.earlierRequest(effect); {
		case earlier != nil && c.request.repeats(earlier):
			r.outcome = outcomeRepeated
		case earlier != nil && c.route.keeps():
			r.outcome = outcomeKept
		default:
			return c.refuseSecond(effect)
		}
	}
	if effect.Assumed {
		r.outcome, r.answer = outcomeAssumed, &answer{body: []byte("{}")}
		c.warnOfAssumption(effect)
	} else if r.answer == nil || !c.route.Succeeded(r.answer) {
		r.answer = stored(effect.Receipt)
	}
	if r.status = r.answer.status; r.status == 0 {
		r.status = firstStatus(c.route.Done)
	}
	if effect.Pending && r.outcome != outcomeKept {
		r.outcome = outcomePending
	}
	return r
}

// warnOfAssumption shows an API whose every call fails, which its agents would never notice.
func (c *call) warnOfAssumption(effect *client.Claim) {
	if c.answer != nil {
		c.warnings.Do(func() {
			c.log.Warn("a call is assumed to be done", "provider", effect.Provider, "token", effect.Token, "error", c.answer.Unread())
		})
	}
}

func isInForce(effect *client.Claim) bool {
	isWholeRelease := effect.Part.GetPurpose() == client.Release && !effect.Ended
	return effect.State == v1.ClaimState_CLAIM_STATE_COMMITTED || effect.State == v1.ClaimState_CLAIM_STATE_AMENDED || isWholeRelease
}

// earlierRequest returns the one that made an effect, if that had this one's route and names. The ledger takes ids that
// differ only in case for one, and a request for the second must not be given the first's answer.
func (c *call) earlierRequest(effect *client.Claim) *request {
	r := c.route
	maker, earlier := r.api.routeOf(effect)
	if maker != r || !effect.Intent.Span.EqualVT(c.effect.Intent.Span) {
		return nil
	}
	its, ours := earlier.scope(r.pattern), c.request.scope(r.pattern)
	names := slices.Concat(r.Subject.Refs(), r.Key.Refs())
	for where := range r.sale {
		names = append(names, where.part())
	}
	if slices.ContainsFunc(names, func(p rules.Part) bool { return jsondoc.Scalar(its.Value(p)) != jsondoc.Scalar(ours.Value(p)) }) {
		return nil
	}
	return earlier
}

// refuseSecond is for a request that could be a reworded retry, or a second request.
func (c *call) refuseSecond(effect *client.Claim) *reply {
	r := refuse(http.StatusConflict, "differs", "task %q already has %s, by another request. If this one is a retry, use what stands. If it is a second request, give it another %s.",
		c.step.Task, describe(effect), c.route.whatNamesACall())
	r.token = effect.Token
	// Another program's receipt may hold anything.
	if maker, _ := c.route.api.routeOf(effect); maker != nil {
		if body := stored(effect.Receipt).body; json.Valid(body) {
			r.problem.Stands = bytes.TrimSpace(body)
		}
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

// failure tells the agent of a call that has no effect on record.
func (c *call) failure(err error) *reply {
	switch a := c.answer; {
	case a == nil && c.askedForToken && !errors.Is(err, client.ErrSealed) && !errors.Is(err, client.ErrNotPerformed):
		return c.unknown("the call has not been sent, but the ledger could not be told so, and may yet have it made")
	case a == nil:
		return c.refusal(err)
	case !errors.Is(err, client.ErrNotPerformed):
		// Not even a clear answer is final unless the ledger has recorded it: a late success
		// may be cancelled as a stray, and a check may repeat a call that was declined.
		return c.unknown("the call may have taken effect (its answer: " + a.summary() + ")")
	case a.err == nil && (a.NeverRan() != nil || c.route.WasDeclined(a)):
		return &reply{outcome: outcomeDeclined, status: a.status, answer: a}
	case c.route.Succeeded(a):
		return refuse(http.StatusConflict, "changed", "the call took effect, but it has since failed or been cancelled. Check what it was for before you repeat it.")
	default:
		r := refuse(http.StatusBadGateway, "not_performed", "the call failed (%s), and is known to have had no effect. You may try again, or choose something else.", a.summary())
		r.retryAfter = time.Second
		return r
	}
}

func (c *call) unknown(why string) *reply {
	advice := repeatLater
	if c.route.Check == nil && c.answer != nil && !c.route.Succeeded(c.answer) {
		advice = "Do not try an alternative. This route has no check, so a person must settle the call: see intentledger claims."
	}
	return &reply{
		outcome: outcomeUnknown, status: http.StatusGatewayTimeout, token: c.token, retryAfter: time.Second,
		problem: problem{Error: "unknown", Message: "Outcome unknown: " + why + ". " + advice},
	}
}
