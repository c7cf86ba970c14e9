package rules

import (
	"encoding/json"
	"fmt"
	"reflect"
	"regexp"
	"slices"
	"strings"

	"intentledger/internal/tools/jsondoc"
)

// Matcher recognizes an answer by all of its conditions. Code is for MCP, and Status for HTTP.
type Matcher struct {
	Error  bool            `json:"error"`
	Code   *int64          `json:"code"`
	Status *int            `json:"status"`
	Text   *regexp.Regexp  `json:"text"`
	Path   string          `json:"path"`
	Equals json.RawMessage `json:"equals"`
}

// Matchers recognize an answer by any of them.
type Matchers []Matcher

// ReadsContent reports whether a condition looks into the answer's body.
func (m Matcher) ReadsContent() bool { return m.Text != nil || m.Path != "" || m.Equals != nil }

// MatchContent applies the conditions that are the same for every protocol.
func (m Matcher) MatchContent(a Answer) bool {
	if m.Text != nil && !m.Text.MatchString(a.Text()) {
		return false
	}
	if m.Equals == nil {
		return m.Path == "" || jsondoc.At(a.Document(), m.Path) != nil
	}
	var want any
	if jsondoc.Parse(m.Equals, &want) != nil {
		return false
	}
	equal := func(got any) bool { return reflect.DeepEqual(jsondoc.WithFloats(got), jsondoc.WithFloats(want)) }
	if m.Path == "" {
		return slices.ContainsFunc(a.Document(), equal)
	}
	got, ok := jsondoc.Find(a.Document(), m.Path)
	return ok && equal(got)
}

// Match reports whether any of them recognizes the answer.
func (ms Matchers) Match(a Answer) bool { return slices.ContainsFunc(ms, a.Meets) }

// MatchNegative is Match for an outcome that says that a call did nothing.
func (ms Matchers) MatchNegative(a Answer) bool { return slices.ContainsFunc(ms, a.MeetsNegative) }

// readAFieldOf reports that a search's answer matches by a field that others ask for too, such as its status.
func (ms Matchers) readAFieldOf(others Matchers, a Answer) bool {
	return slices.ContainsFunc(ms, func(m Matcher) bool {
		isTheirs := func(other Matcher) bool {
			return other.Path != "" && strings.HasSuffix("."+m.Path, "."+other.Path) && (m.Equals != nil || other.Equals == nil)
		}
		return slices.ContainsFunc(others, isTheirs) && a.Meets(m)
	})
}

// Validate refuses a matcher that would match anything.
func (ms Matchers) Validate(m *Mistakes, key string) {
	for i, one := range ms {
		key := fmt.Sprintf("%s[%d]", key, i)
		m.Add(one.Code == nil && one.Status == nil && !one.ReadsContent(), key, "needs text, path, equals, status or code, or it would match anything")
		m.Add(one.Text != nil && one.Text.String() == "", key+".text", "is empty")
		m.Add(one.Code != nil && (one.Path != "" || one.Equals != nil), key+".code", "an error with a code has no fields for path or equals")
		m.Add(one.Status != nil && (*one.Status < 200 || *one.Status > 599), key+".status", "must be from 200 to 599")
	}
}

// ValidateNegative is for matchers that conclude that a call did nothing.
func (ms Matchers) ValidateNegative(m *Mistakes, key string) {
	const internalError = -32603
	ms.Validate(m, key)
	for i, one := range ms {
		key := fmt.Sprintf("%s[%d]", key, i)
		m.Add(one.Code != nil && *one.Code == internalError && one.Text == nil, key+".code", "-32603 is any failure, before or after the tool acted; add a text that proves which")
		m.Add(one.Status != nil && *one.Status >= 500 && !one.ReadsContent(), key+".status", "a server's error may come before or after it acted; add a text or a path that proves which")
	}
}
