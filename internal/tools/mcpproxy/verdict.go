package mcpproxy

import (
	"errors"
	"regexp"
	"slices"

	"intentledger/client"
)

var errUnclear = errors.New("the tool's answer shows neither success nor a decline")

// verdictOn returns the receipt, a decline, or an error that leaves the call in doubt.
func (t *tool) verdictOn(a answer) ([]byte, error) {
	switch {
	case a.neverRan != nil:
		return nil, client.Declined(a.neverRan)
	case t.succeeded(a):
		return a.receipt(), nil
	case t.declined(a):
		return nil, client.Declined(nil)
	}
	return nil, errUnclear
}

func (t *tool) succeeded(a answer) bool {
	if a.failed() || t.Declined.match(a) {
		return false
	}
	return t.accepted(a) || t.Done == nil && t.showsEffect(a)
}

func (t *tool) accepted(a answer) bool { return t.Done.match(a) || t.Pending.match(a) }

// declined is false for an answer that is also done: the rules contradict each other there.
func (t *tool) declined(a answer) bool { return t.Declined.matchNegative(a) && !t.accepted(a) }

// showsEffect judges an answer for a tool that has no done. Many servers report a failure
// without isError, so the lack of that flag proves nothing.
func (t *tool) showsEffect(a answer) bool {
	doc := a.document()
	switch {
	case a.unconfirmed, reportsFailure(a):
		return false
	case len(t.namingFields) > 0:
		return !slices.ContainsFunc(t.namingFields, func(path string) bool { return isBlank(at(doc, path)) })
	case t.searchable:
		// The search can vouch for an answer that has no fields.
		fields, _ := a.value().(object)
		return len(with(fields, "result", nil)) > 0
	}
	return true
}

// findEvidence notes what the rest of the file says about the answers of a tool that books.
func (t *tool) findEvidence(c *Config) {
	p := c.Providers[t.Provider]
	if p == nil {
		return
	}
	t.searchable = p.Check != nil && p.Check.Tool != ""
	if t.Amends != nil || p.Cancel == nil {
		return
	}
	for _, ref := range refsIn(object(p.Cancel.Arguments)) {
		if ref.source == fromResult {
			t.namingFields = append(t.namingFields, ref.path)
		}
	}
	slices.Sort(t.namingFields)
}

var failureWords = regexp.MustCompile(`(?i)^\W*(\w*error|\w*exception|traceback|fail(ed|ure)?|declined|rejected|denied|sorry|unable|cannot|could not)\b`)

// reportsFailure recognizes the usual ways to report a failure without isError.
func reportsFailure(a answer) bool {
	doc := a.document()
	saysNo := at(doc, "success") == false || at(doc, "ok") == false
	hasError := !isBlank(at(doc, "error")) || !isBlank(at(doc, "errors"))
	words := []string{scalar(at(doc, "status")), scalar(at(doc, "result"))}
	if text, isText := a.value().(string); isText {
		words = append(words, text)
	}
	return saysNo || hasError || slices.ContainsFunc(words, failureWords.MatchString)
}

func isBlank(value any) bool {
	return slices.Contains([]string{`null`, `false`, `""`, `[]`, `{}`}, string(encode(value)))
}
