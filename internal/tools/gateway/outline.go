package gateway

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"intentledger/internal/tools/jsondoc"
	"intentledger/internal/tools/rules"
)

// An outline is the request of a check or a cancel, to be filled in from a claim.
type outline struct {
	Request string                    `json:"request"`
	Headers map[string]rules.Template `json:"headers"`
	Body    rules.Arguments           `json:"body"`
	Form    map[string]rules.Template `json:"form"`

	path, query rules.Template
	pattern     pattern
	refs        rules.Template
}

func (o *outline) validate(m *rules.Mistakes, key string) {
	if o.Request == "" {
		m.Add(o.Headers != nil || o.Body != nil || o.Form != nil, key+".request", "is needed with headers, body or form")
		return
	}
	if err := o.parseLine(); err != nil {
		m.Add(true, key+".request", "%v", err)
	}
	m.Add(o.Body != nil && o.Form != nil, key+".form", "give body or form, not both")
	o.refs = slices.Concat(o.path.Refs(), o.query.Refs(), o.Body.Refs())
	for _, name := range rules.Sorted(o.Headers) {
		m.Add(!headerName.MatchString(name) || isOwnHeader(http.CanonicalHeaderKey(name)), key+".headers", "%q is no header that can be set", name)
		o.refs = append(o.refs, o.Headers[name].Refs()...)
	}
	for _, name := range rules.Sorted(o.Form) {
		o.refs = append(o.refs, o.Form[name].Refs()...)
	}
	m.Only(key, o.refs, append([]string{rules.FromToken, rules.FromResult, rules.FromCancelKey}, fromRequest...)...)
}

func (o *outline) parseLine() (err error) {
	line := requestLine.FindStringSubmatch(o.Request)
	if line == nil || strings.Contains(o.Request, "#") {
		return errNotARequest
	}
	path, query, _ := strings.Cut(line[2], "?")
	if o.path, err = rules.ParseTemplate(path); err != nil {
		return err
	}
	if o.query, err = rules.ParseTemplate(query); err != nil {
		return err
	}
	o.pattern.method = line[1]
	refs := o.path.Refs()
	for _, text := range strings.Split(o.path.Shape(), "/")[1:] {
		s, n := segment{text: unescaped(text)}, strings.Count(text, "\x00")
		if s.any = n > 0; text == "\x00" {
			s.text = refs[0].String()
		}
		o.pattern.segments, refs = append(o.pattern.segments, s), refs[n:]
	}
	if err := checkPairs(o.query.String()); err != nil {
		return fmt.Errorf("has a query that cannot be read: %w", err)
	}
	return nil
}

func (o *outline) fill(values rules.Scope) (_ *request, err error) {
	q := &request{Method: o.pattern.method, Headers: map[string]string{"Accept": "application/json"}}
	if q.Path, err = o.path.FillEscaped(values, url.PathEscape); err != nil {
		return nil, err
	}
	if _, ok := splitPath(q.Path); !ok {
		return nil, errors.New("a value would lead out of its place in the path")
	}
	if q.Query, err = o.query.FillEscaped(values, url.QueryEscape); err != nil {
		return nil, err
	}
	if o.Body != nil {
		if q.parsed, err = o.Body.Fill(values); err != nil {
			return nil, err
		}
		q.JSON, q.Headers["Content-Type"] = jsondoc.Encode(q.parsed), "application/json"
	}
	for _, name := range rules.Sorted(o.Form) {
		value, err := o.Form[name].Fill(values)
		if err != nil {
			return nil, err
		}
		q.Form, q.Headers["Content-Type"] = withPair(q.Form, name, value), formType
	}
	for name, template := range o.Headers {
		if q.Headers[http.CanonicalHeaderKey(name)], err = template.Fill(values); err != nil {
			return nil, err
		}
	}
	return q, nil
}

// placeholder begins each value of a sample that a claim would give.
const placeholder = "\uE000"

// sample is the request's query and body, with each placeholder's source in place of its value.
func (o *outline) sample() *request {
	fill := func(t rules.Template, escape func(string) string) (text string) {
		for _, part := range t {
			if text += part.Text; part.Source != "" {
				text += escape(placeholder + part.Source)
			}
		}
		return text
	}
	plain := func(text string) string { return text }
	q := &request{Query: fill(o.query, url.QueryEscape)}
	for name, value := range o.Form {
		q.Form = withPair(q.Form, name, fill(value, plain))
	}
	if o.Body != nil {
		q.parsed = jsondoc.MapLeaves(jsondoc.Object(o.Body), func(leaf any) any {
			if t, isTemplate := leaf.(rules.Template); isTemplate {
				return fill(t, plain)
			}
			return leaf
		})
	}
	return q
}
