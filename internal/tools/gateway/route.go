package gateway

import (
	"fmt"
	"net/http"
	"slices"
	"strings"

	"intentledger/client"
	"intentledger/internal/tools/rules"
)

// route is the rule for one kind of request that acts.
type route struct {
	rules.Rule
	Token         *place                    `json:"token"`
	IfDiffers     string                    `json:"if_differs"`
	IfUnknown     string                    `json:"if_unknown"`
	Check         *check                    `json:"check"`
	Cancel        *cancel                   `json:"cancel"`
	NothingToUndo bool                      `json:"nothing_to_undo"`
	Of            map[string]rules.Template `json:"of"`

	api     *api
	key     string // Its place in the file.
	pattern pattern
	line    *rules.Line              // Nil unless its calls may be assumed.
	sale    map[place]rules.Template // Of, as read.
	reads   rules.Template           // Every placeholder that draws on the request.
}

type check struct {
	outline
	rules.Check
}

type cancel struct {
	outline
	rules.Cancel
	Task rules.Template `json:"task"`
}

var fromRequest = []string{rules.FromBody, rules.FromQuery, rules.FromPath, rules.FromHeader}

func statuses(codes ...int) (all rules.Matchers) {
	for _, code := range codes {
		all = append(all, rules.Matcher{Status: &code})
	}
	return all
}

// What HTTP itself says of a request that was sent once. 408 and 409 say nothing: another copy may be at work.
var (
	usuallyDone     = statuses(200, 201, 202, 204)
	usuallyDeclined = statuses(400, 402, 403, 404, 405, 406, 413, 415, 422)
)

func (r *route) keeps() bool { return r.IfDiffers == "keep" }

func (r *route) hasChores() bool { return r.Check != nil || r.Cancel != nil }

// touches reports whether the gateway reads or sets anything in an outer field of a request's body.
func (r *route) touches(field string) bool {
	isIn := func(p place) bool {
		outer, _, _ := strings.Cut(p.name, ".")
		return p.source == rules.FromBody && outer == field
	}
	return slices.ContainsFunc(r.reads, func(ref rules.Part) bool { return isIn(place{ref.Source, ref.Path}) }) ||
		slices.ContainsFunc(r.api.credentials, func(c placed) bool { return isIn(c.place) }) || r.Token != nil && isIn(*r.Token)
}

func (r *route) isActingGet() bool {
	isRead := func(p pattern) bool { return p.method == http.MethodGet || p.method == http.MethodHead }
	return isRead(r.pattern) || r.Cancel != nil && isRead(r.Cancel.pattern)
}

// firstStatus is for an answer that the gateway makes up, since the API's own was lost.
func firstStatus(matchers rules.Matchers) int {
	for _, m := range matchers {
		if m.Status != nil && *m.Status/100 == 2 {
			return *m.Status
		}
	}
	return http.StatusOK
}

func (r *route) validate(m *rules.Mistakes, c *Config) {
	r.fillDefaults(c)
	r.Validate(m, r.key, fromRequest...)
	m.Add(r.Subject == nil && r.Of == nil, r.key+".subject",
		`is needed, to tell a second request from a retry: a task gets one effect for each subject. Give an id such as "{body.case}", or a fixed name if a task has only one`)
	m.Add(r.IfDiffers != "" && r.IfDiffers != "refuse" && !r.keeps(), r.key+".if_differs", `must be "refuse" or "keep"`)
	m.Add(r.NothingToUndo && r.Cancel != nil, r.key+".nothing_to_undo", "does not go with a cancel")
	assumes := rules.ParseIfUnknown(m, r.key, r.IfUnknown, r.Check != nil) == client.AssumeDone
	m.Add(assumes && r.HasMoney(), r.key+".if_unknown", "never applies to money; give the route a check")
	validateMatchers(m, r.key, map[string]rules.Matchers{"done": r.Done, "pending": r.Pending, "declined": r.Declined})
	for i, one := range slices.Concat(r.Done, r.Pending) {
		m.Add(one.Error || one.Status != nil && !isSuccess(*one.Status), r.key+".done", "entry %d matches an error, and only a 2xx, a 302 or a 303 can be a success", i)
	}
	for _, t := range r.Templates() {
		r.reads = append(r.reads, t.Refs()...)
	}
	r.validateMoney(m, c)
	if r.Check != nil {
		r.validateCheck(m, r.key+".check")
	}
	if r.Cancel != nil {
		r.validateCancel(m, r.key+".cancel")
	}
	r.validateReads(m)
}

func (r *route) fillDefaults(c *Config) {
	if r.Task == nil {
		r.Task = c.Task
	}
	if r.Kind == "" && (r.Pays() || r.IsFollowUp()) {
		r.Kind = rules.PaymentKind
	} else if r.Kind == "" {
		r.Kind = r.api.name + " " + r.pattern.String()
	}
	isStated := func(usual rules.Matcher) bool {
		return slices.ContainsFunc(r.Pending, func(m rules.Matcher) bool { return m.Status != nil && *m.Status == *usual.Status })
	}
	if r.Done == nil {
		r.Done = slices.DeleteFunc(slices.Clone(usuallyDone), isStated)
	}
	if !slices.ContainsFunc(r.Declined, func(m rules.Matcher) bool { return m.Status != nil }) {
		r.Declined = append(r.Declined, usuallyDeclined...)
		if k := r.Check; k != nil && k.Unique && !k.Repeats() { // No other copy is ever sent, so another record has the value.
			r.Declined = append(r.Declined, statuses(http.StatusConflict)...)
		}
	}
}

func (r *route) validateMoney(m *rules.Mistakes, c *Config) {
	m.Add(r.Charged != nil && r.Amount == nil, r.key+".amount", "is needed with charged")
	m.Add(r.Accounts != nil && r.Amount == nil && !r.IsFollowUp(), r.key+".amount", "is needed with accounts")
	m.Add(r.Of != nil && !r.IsFollowUp(), r.key+".purpose", "must be capture, release, add or refund, to go with of")
	m.Add(r.Of != nil && (len(r.Of) == 0 || r.Subject != nil), r.key+".of", `names the sale in place of subject, as in {"body.charge": "{result.id}"}`)
	m.Add(r.Of != nil && r.OutsideSale != nil, r.key+".of", "does not go with outside_sale, whose sale is named by subject")
	if !r.IsFollowUp() {
		r.ValidateSale(m, r.key, c.Currencies)
	}
	r.sale = map[place]rules.Template{}
	for _, name := range rules.Sorted(r.Of) {
		key, value := r.key+`.of."`+name+`"`, r.Of[name]
		where, err := parseReadablePlace(name)
		m.Add(err != nil, key, "%v", err)
		m.Add(!value.Uses(rules.FromResult, rules.FromToken), key, "must name the sale, by {token} or {result.FIELD}")
		m.Only(key, value, rules.FromResult, rules.FromToken)
		r.sale[where], r.reads = value, append(r.reads, where.part())
	}
}

func (r *route) validateCheck(m *rules.Mistakes, key string) {
	k := r.Check
	k.validate(m, key)
	k.Validate(m, key, rules.Search{Given: k.Request != "", Refs: k.refs, Key: "request", ContentKey: "request"})
	validateMatchers(m, key, k.Lists())
	m.Add(r.Token == nil && !k.CanGoWithoutToken(), r.key+".token", `is needed, or the check could never find the call. Say where it goes, such as "header.Idempotency-Key" or "body.reference"`)
	m.Add(r.Pending != nil && k.Request != "" && k.Pending == nil, r.key+".pending", "needs check.pending, or a check would take a pending effect for final")
	m.Add(k.Request != "" && k.pattern.String() == r.pattern.String(), key+".request", "is the route itself; to check by repeating the call, give key_lifetime instead")
	r.reads = append(r.reads, k.refs...)
}

func (r *route) validateCancel(m *rules.Mistakes, key string) {
	u := r.Cancel
	if u.Task == nil {
		u.Task = r.Task
	}
	m.Add(u.Request == "", key+".request", `is needed, such as "DELETE /tickets/{result.id}"`)
	u.validate(m, key)
	u.Validate(m, key, "request", u.refs)
	m.Only(key+".task", u.Task, rules.FromBody, rules.FromQuery, rules.FromHeader, rules.FromPath)
	validateMatchers(m, key, map[string]rules.Matchers{"cancelled": u.Cancelled, "kept": u.Kept})
	r.reads = append(r.reads, u.refs...)
}

// validateReads keeps credentials out of the ledger, which stores whatever a template reads.
func (r *route) validateReads(m *rules.Mistakes) {
	r.reads = slices.DeleteFunc(r.reads, func(ref rules.Part) bool { return !slices.Contains(fromRequest, ref.Source) })
	slices.SortFunc(r.reads, func(a, b rules.Part) int { return strings.Compare(a.String(), b.String()) })
	r.reads = slices.Compact(r.reads)
	for _, ref := range r.reads {
		where := place{ref.Source, ref.Path}
		m.Add(r.api.isCredential(where), r.key, "{%s} is a credential, and the ledger would store it", ref)
		m.Add(ref.Source == rules.FromPath && !slices.Contains(r.pattern.names(), ref.Path), r.key, "{%s} needs a {%s} in the route's path", ref, ref.Path)
	}
	if r.Token != nil {
		m.Add(r.api.isCredential(*r.Token), r.key+".token", "is the place of a credential")
		inChores := r.Check != nil && slices.Contains(r.Check.refs, r.Token.part()) || r.Cancel != nil && slices.Contains(r.Cancel.refs, r.Token.part())
		m.Add(inChores, r.key, "{%s} is where the token goes, so write {token} in a check or a cancel", r.Token)
	}
}

func validateMatchers(m *rules.Mistakes, key string, lists map[string]rules.Matchers) {
	for _, name := range rules.Sorted(lists) {
		for i, one := range lists[name] {
			key := fmt.Sprintf("%s.%s[%d]", key, name, i)
			m.Add(one.Code != nil, key+".code", `is for MCP; write "status", or "path": "code" for a field of that name`)
		}
	}
}
