package mcpproxy

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// What a template can draw on.
const (
	fromArgs      = "args"
	fromResult    = "result"
	fromToken     = "token"
	fromEnv       = "env"
	fromCancelKey = "cancel_key"
)

// template is a text with placeholders, such as "trip-{args.trip_id}". nil is none given.
type template []part

// part is fixed text, or else a placeholder, which has a source. An environment variable is read at the
// start and becomes fixed text, with its name as the path.
type part struct{ text, source, path string }

func (p part) String() string {
	return strings.TrimSuffix(p.source+"."+p.path, ".")
}

var (
	pieces      = regexp.MustCompile(`\{\{|\}\}|\{[^{}]*\}?|\}|[^{}]+`)
	placeholder = regexp.MustCompile(`^\{(?:(token|cancel_key)|(args|result|env)\.([^\s.]+(?:\.[^\s.]+)*))\}$`)
)

func parseTemplate(text string) (template, error) {
	t := template{}
	for _, piece := range pieces.FindAllString(text, -1) {
		switch m := placeholder.FindStringSubmatch(piece); {
		case piece == "{{" || piece == "}}":
			t = append(t, part{text: piece[:1]})
		case !strings.ContainsAny(piece, "{}"):
			t = append(t, part{text: piece})
		case m == nil:
			return nil, fmt.Errorf("%s is none of {args.NAME}, {env.NAME}, {result.NAME}, {token} and {cancel_key}; for a plain brace, write two", piece)
		case m[2] != fromEnv:
			t = append(t, part{source: m[1] + m[2], path: m[3]})
		case variable(m[3]) == "":
			return nil, fmt.Errorf("the environment variable %s is not set", m[3])
		default:
			t = append(t, part{text: variable(m[3]), path: m[3]})
		}
	}
	return t, nil
}

func (t *template) UnmarshalJSON(data []byte) (err error) {
	var text string
	if err := json.Unmarshal(data, &text); err != nil {
		return err
	}
	if strings.TrimSpace(text) == "" {
		return errors.New("is empty")
	}
	*t, err = parseTemplate(text)
	return err
}

func (t template) refs() []part {
	return slices.DeleteFunc(slices.Clone(t), func(p part) bool { return p.source == "" })
}

// String is the fixed text.
func (t template) String() string { return strings.ReplaceAll(t.shape(), "\x00", "") }

// shape is the fixed text, with a mark for each placeholder.
func (t template) shape() (text string) {
	for _, p := range t {
		text += cmp.Or(p.text, "\x00")
	}
	return text
}

// scope holds the values of the sources.
type scope object

// fill never leaves a placeholder blank: an intent without its part would be another intent.
func (t template) fill(s scope) (text string, err error) {
	for _, p := range t {
		value := p.text
		if p.source != "" {
			if value = scalar(at(s[p.source], p.path)); value == "" {
				return "", fmt.Errorf("%s must be given, as text or a number", strings.TrimPrefix(p.String(), fromArgs+"."))
			}
		}
		text += value
	}
	return text, nil
}

// arguments are those of a check or cancel tool: a document whose strings are templates.
type arguments object

func (a *arguments) UnmarshalJSON(data []byte) (err error) {
	var doc object
	if parseJSON(data, &doc) != nil {
		return errors.New("must be an object, in { }")
	}
	*a = mapLeaves(doc, func(v any) any {
		if text, ok := v.(string); ok {
			t, bad := parseTemplate(text)
			v, err = t, cmp.Or(err, bad)
		}
		return v
	}).(object)
	return err
}

// variesByEffect reports whether a part of an arguments document draws on a claim's own call.
func variesByEffect(doc any) bool {
	return slices.ContainsFunc(refsIn(doc), func(p part) bool { return p.source != fromEnv && p.source != fromCancelKey })
}

// refsIn returns the placeholders in any part of an arguments document.
func refsIn(doc any) (refs []part) {
	mapLeaves(doc, func(v any) any {
		t, _ := v.(template)
		refs = append(refs, t.refs()...)
		return nil
	})
	return refs
}

func (a arguments) uses(source string) bool {
	return slices.ContainsFunc(refsIn(object(a)), func(p part) bool { return p.source == source })
}

// fill keeps the type of a value whose placeholder stands alone, so a numeric id stays one.
func (a arguments) fill(s scope) (filled object, err error) {
	filled = mapLeaves(object(a), func(v any) any {
		t, ok := v.(template)
		if !ok {
			return v
		}
		if len(t) == 1 && t[0].source != "" {
			if whole := at(s[t[0].source], t[0].path); whole != nil && whole != "" {
				return whole
			}
		}
		text, bad := t.fill(s)
		err = cmp.Or(err, bad)
		return text
	}).(object)
	return filled, err
}
