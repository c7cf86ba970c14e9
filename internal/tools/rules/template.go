package rules

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strings"

	"intentledger/internal/tools/jsondoc"
)

// What a template can draw on.
const (
	FromArgs      = "args"
	FromBody      = "body"
	FromQuery     = "query"
	FromPath      = "path"
	FromHeader    = "header"
	FromResult    = "result"
	FromToken     = "token"
	FromEnv       = "env"
	FromCancelKey = "cancel_key"
)

// Template is a text with placeholders, such as "trip-{args.trip_id}". nil is none given.
type Template []Part

// Part is fixed text, or else a placeholder, which has a source. An environment variable is read at the
// start and becomes fixed text, with its name as the path.
type Part struct{ Text, Source, Path string }

func (p Part) String() string {
	return strings.TrimSuffix(p.Source+"."+p.Path, ".")
}

// Variable returns the name of the environment variable that a part's text was read from, or "".
func (p Part) Variable() string {
	if p.Source != "" {
		return ""
	}
	return p.Path
}

// Variable reads an environment variable.
func Variable(name string) string { return strings.TrimSpace(os.Getenv(name)) }

var (
	pieces      = regexp.MustCompile(`\{\{|\}\}|\{[^{}]*\}?|\}|[^{}]+`)
	placeholder = regexp.MustCompile(`^\{(?:(token|cancel_key)|(args|body|query|path|header|result|env)\.([^\s.]+(?:\.[^\s.]+)*))\}$`)
)

// ParseTemplate reads the environment variables that the text names.
func ParseTemplate(text string) (Template, error) {
	t := Template{}
	for _, piece := range pieces.FindAllString(text, -1) {
		switch m := placeholder.FindStringSubmatch(piece); {
		case piece == "{{" || piece == "}}":
			t = append(t, Part{Text: piece[:1]})
		case !strings.ContainsAny(piece, "{}"):
			t = append(t, Part{Text: piece})
		case m == nil:
			return nil, fmt.Errorf("%s is none of {args.NAME} for MCP; {body.NAME}, {query.NAME} and {path.NAME} for REST; {header.NAME}, "+
				"{env.NAME}, {result.NAME}, {token} and {cancel_key}; for a plain brace, write two", piece)
		case m[2] == FromHeader:
			t = append(t, Part{Source: FromHeader, Path: http.CanonicalHeaderKey(m[3])})
		case m[2] != FromEnv:
			t = append(t, Part{Source: m[1] + m[2], Path: m[3]})
		case Variable(m[3]) == "":
			return nil, fmt.Errorf("the environment variable %s is not set", m[3])
		default:
			t = append(t, Part{Text: Variable(m[3]), Path: m[3]})
		}
	}
	return t, nil
}

// UnmarshalJSON implements json.Unmarshaler.
func (t *Template) UnmarshalJSON(data []byte) (err error) {
	var text string
	if err := json.Unmarshal(data, &text); err != nil {
		return err
	}
	if strings.TrimSpace(text) == "" {
		return errors.New("is empty")
	}
	*t, err = ParseTemplate(text)
	return err
}

// Refs returns the placeholders.
func (t Template) Refs() []Part {
	return slices.DeleteFunc(slices.Clone(t), func(p Part) bool { return p.Source == "" })
}

// Uses reports whether a placeholder draws on one of the sources.
func (t Template) Uses(sources ...string) bool {
	return slices.ContainsFunc(t, func(p Part) bool { return slices.Contains(sources, p.Source) })
}

// String is the fixed text.
func (t Template) String() string { return strings.ReplaceAll(t.Shape(), "\x00", "") }

// Shape is the fixed text, with a zero byte for each placeholder.
func (t Template) Shape() (text string) {
	for _, p := range t {
		text += cmp.Or(p.Text, "\x00")
	}
	return text
}

// Scope holds the value of each source. That is a document, or url.Values for names that are no paths.
type Scope map[string]any

// Value returns what a placeholder stands for, or nil. A name that is given twice stands for nothing, since servers differ in which they take.
func (s Scope) Value(p Part) any {
	named, flat := s[p.Source].(url.Values)
	switch {
	case !flat:
		return jsondoc.At(s[p.Source], p.Path)
	case len(named[p.Path]) == 1:
		return named[p.Path][0]
	}
	return nil
}

// Missing is the error of a placeholder that has no value.
type Missing struct{ Part }

func (m Missing) Error() string {
	if m.Source == FromArgs {
		return m.Path + " must be given, as text or a number"
	}
	return m.String() + " must be given once, as text or a number"
}

// Fill never leaves a placeholder blank: an intent without its part would be another intent.
func (t Template) Fill(s Scope) (string, error) {
	return t.FillEscaped(s, func(value string) string { return value })
}

// FillEscaped is Fill for a URL, in which a value must not pass for more than a value.
func (t Template) FillEscaped(s Scope, escape func(string) string) (text string, err error) {
	for _, p := range t {
		value := p.Text
		if p.Source != "" {
			if value = escape(jsondoc.Scalar(s.Value(p))); value == "" {
				return "", Missing{p}
			}
		}
		text += value
	}
	return text, nil
}

// Arguments are what a check or a cancel sends: a document whose strings are templates.
type Arguments jsondoc.Object

// UnmarshalJSON implements json.Unmarshaler.
func (a *Arguments) UnmarshalJSON(data []byte) (err error) {
	var doc jsondoc.Object
	if jsondoc.Parse(data, &doc) != nil {
		return errors.New("must be an object, in { }")
	}
	*a = jsondoc.MapLeaves(doc, func(v any) any {
		if text, ok := v.(string); ok {
			t, bad := ParseTemplate(text)
			v, err = t, cmp.Or(err, bad)
		}
		return v
	}).(jsondoc.Object)
	return err
}

// RefsIn returns the placeholders in any part of some Arguments.
func RefsIn(doc any) (refs Template) {
	jsondoc.MapLeaves(doc, func(v any) any {
		t, _ := v.(Template)
		refs = append(refs, t.Refs()...)
		return nil
	})
	return refs
}

// Refs returns all the placeholders.
func (a Arguments) Refs() Template { return RefsIn(jsondoc.Object(a)) }

// Uses reports whether a placeholder draws on a source.
func (a Arguments) Uses(source string) bool { return a.Refs().Uses(source) }

// Fill keeps the type of a value whose placeholder stands alone, so a numeric id stays one.
func (a Arguments) Fill(s Scope) (filled jsondoc.Object, err error) {
	filled = jsondoc.MapLeaves(jsondoc.Object(a), func(v any) any {
		t, ok := v.(Template)
		if !ok {
			return v
		}
		if len(t) == 1 && t[0].Source != "" {
			if whole := s.Value(t[0]); whole != nil && whole != "" {
				return whole
			}
		}
		text, bad := t.Fill(s)
		err = cmp.Or(err, bad)
		return text
	}).(jsondoc.Object)
	return filled, err
}
