package mcpproxy

import (
	"errors"
	"fmt"
	"maps"
	"regexp"
	"strconv"
	"strings"

	"github.com/segmentio/encoding/json"
)

// A document is decoded JSON whose numbers are json.Number, so that no digit is lost. It is
// handled by the MCP SDK's own JSON library, which is several times faster than the standard
// one on large arguments.

// object is a JSON object in a document.
type object = map[string]any

// readings are several documents for one thing. A path is looked for in each, in order.
type readings []any

// parseJSON decodes data, which may then be overwritten.
func parseJSON(data []byte, into any) error {
	rest, err := json.Parse(data, into, json.UseNumber|json.DontMatchCaseInsensitiveStructFields)
	if err == nil && len(rest) > 0 {
		return json.Unmarshal(data, new(json.RawMessage)) // It names what trails the value.
	}
	return err
}

// encode sorts keys, so equal documents are equal bytes. The ledger tells a repeat by that.
func encode(v any) []byte {
	data, err := json.Append(nil, v, json.SortMapKeys)
	if err != nil {
		panic(err) // It was decoded from JSON.
	}
	return data
}

// at returns the value at a path such as "rooms.0.id", or nil. The empty path is all of it.
func at(doc any, path string) any {
	v, _ := find(doc, path)
	return v
}

// find tells a null from a value that is not there.
func find(doc any, path string) (value any, ok bool) {
	if all, several := doc.(readings); several {
		for _, one := range all {
			if value, ok = find(one, path); ok {
				return value, true
			}
		}
		return nil, false
	}
	if path == "" {
		return doc, doc != nil
	}
	for name := range strings.SplitSeq(path, ".") {
		switch parent := doc.(type) {
		case object:
			doc, ok = parent[name]
		case []any:
			i, err := strconv.Atoi(name)
			if ok = err == nil && i >= 0 && i < len(parent); ok {
				doc = parent[i]
			}
		default:
			ok = false
		}
		if !ok {
			return nil, false
		}
	}
	return doc, true
}

// with returns a copy of doc that has value at path, or nothing there if value is nil.
func with(doc object, path string, value any) object {
	out := make(object, len(doc)+1)
	maps.Copy(out, doc)
	name, rest, nested := strings.Cut(path, ".")
	child, isObject := out[name].(object)
	switch {
	case nested && (isObject || value != nil):
		out[name] = with(child, rest, value)
	case nested:
	case value == nil:
		delete(out, name)
	default:
		out[name] = value
	}
	return out
}

// notAnObjectOn returns the start of a path at which with would discard a value, or else "".
func notAnObjectOn(doc object, path string) string {
	for i, letter := range path {
		if letter != '.' {
			continue
		}
		value := at(doc, path[:i])
		if _, isObject := value.(object); value != nil && !isObject {
			return path[:i]
		}
	}
	return ""
}

// merged returns a copy of base with the fields of over in place of its own.
func merged(base, over object) object {
	out := make(object, len(base)+len(over))
	maps.Copy(out, base)
	maps.Copy(out, over)
	return out
}

// parseArguments refuses an object with a name twice, since servers differ in which value they take.
func parseArguments(data []byte) (args object, err error) {
	if len(data) > maxPayload || parseJSON(data, &args) != nil || args == nil {
		return nil, errors.New("the arguments must be a JSON object of less than 1 MiB")
	}
	var names []map[string]bool // For each object or list that is open.
	for tokens := json.NewTokenizer(data); tokens.Next(); {
		switch {
		case tokens.Delim == '{' || tokens.Delim == '[':
			names = append(names, map[string]bool{})
		case tokens.Delim == '}' || tokens.Delim == ']':
			names = names[:len(names)-1]
		case tokens.Delim == 0 && tokens.IsKey:
			name, seen := string(tokens.String()), names[len(names)-1]
			if seen[name] {
				return nil, fmt.Errorf("the argument %q is given twice", clip(name))
			}
			seen[name] = true
		}
	}
	return args, nil
}

// lookalike returns a name in doc that differs only in case from one on the path, or else "".
func lookalike(doc any, path string) string {
	for name := range strings.SplitSeq(path, ".") {
		fields, _ := doc.(object)
		for other := range fields {
			if other != name && strings.EqualFold(other, name) {
				return other
			}
		}
		doc = at(doc, name)
	}
	return ""
}

var trailingZeros = regexp.MustCompile(`^(-?\d+)\.0+$`)

// scalar spells a value for a name. 9, 9.0 and " 9" are the same, since a model may write any.
func scalar(v any) string {
	switch v := v.(type) {
	case string:
		return strings.TrimSpace(v)
	case json.Number:
		return trailingZeros.ReplaceAllString(v.String(), "$1")
	case bool:
		return strconv.FormatBool(v)
	}
	return ""
}

// mapLeaves returns a copy of doc with each value that is no object or list replaced.
func mapLeaves(doc any, replace func(any) any) any {
	switch doc := doc.(type) {
	case object:
		out := make(object, len(doc))
		for name, v := range doc {
			out[name] = mapLeaves(v, replace)
		}
		return out
	case []any:
		out := make([]any, len(doc))
		for i, v := range doc {
			out[i] = mapLeaves(v, replace)
		}
		return out
	}
	return replace(doc)
}

// withFloats returns doc as the schema validator wants it.
func withFloats(doc any) any {
	return mapLeaves(doc, func(v any) any {
		if n, ok := v.(json.Number); ok {
			v, _ = n.Float64()
		}
		return v
	})
}

// clip keeps a text short enough for a model's context.
func clip(text string) string {
	const most = 300
	if len(text) <= most {
		return text
	}
	return strings.ToValidUTF8(text[:most], "") + "…"
}
