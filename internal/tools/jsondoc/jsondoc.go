// Package jsondoc reads and edits documents. A document is decoded JSON whose numbers are json.Number, so that no digit
// is lost. It is handled by the MCP SDK's own JSON library, which is several times faster than the standard one on large bodies.
package jsondoc

import (
	"errors"
	"fmt"
	"maps"
	"regexp"
	"strconv"
	"strings"

	"github.com/segmentio/encoding/json"
)

// MaxPayload is the ledger's limit on a request or a receipt.
const MaxPayload = 1 << 20

// Object is a JSON object in a document.
type Object = map[string]any

// Readings are several documents for one thing. A path is looked for in each, in order.
type Readings []any

// Parse decodes data, which may then be overwritten.
func Parse(data []byte, into any) error {
	if isDeeperThan(maxStoredDepth, data) {
		return errTooDeep
	}
	rest, err := json.Parse(data, into, json.UseNumber|json.DontMatchCaseInsensitiveStructFields)
	if err == nil && len(rest) > 0 {
		return json.Unmarshal(data, new(json.RawMessage)) // It names what trails the value.
	}
	return err
}

// Encode sorts keys, so equal documents are equal bytes. The ledger tells a repeat by that.
func Encode(v any) []byte {
	data, err := json.Append(nil, v, json.SortMapKeys)
	if err != nil {
		panic(err) // It was decoded from JSON.
	}
	return data
}

// At returns the value at a path such as "rooms.0.id", or nil. The empty path is all of it.
func At(doc any, path string) any {
	v, _ := Find(doc, path)
	return v
}

// Find tells a null from a value that is not there.
func Find(doc any, path string) (value any, ok bool) {
	if all, several := doc.(Readings); several {
		for _, one := range all {
			if value, ok = Find(one, path); ok {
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
		case Object:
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

// With returns a copy of doc that has value at path, or nothing there if value is nil.
func With(doc Object, path string, value any) Object {
	out := make(Object, len(doc)+1)
	maps.Copy(out, doc)
	name, rest, nested := strings.Cut(path, ".")
	child, isObject := out[name].(Object)
	switch {
	case nested && (isObject || value != nil):
		out[name] = With(child, rest, value)
	case nested:
	case value == nil:
		delete(out, name)
	default:
		out[name] = value
	}
	return out
}

// NotAnObjectOn returns the start of a path at which With would discard a value, or else "".
func NotAnObjectOn(doc Object, path string) string {
	for i, letter := range path {
		if letter != '.' {
			continue
		}
		value := At(doc, path[:i])
		if _, isObject := value.(Object); value != nil && !isObject {
			return path[:i]
		}
	}
	return ""
}

// Merged returns a copy of base with the fields of over in place of its own.
func Merged(base, over Object) Object {
	out := make(Object, len(base)+len(over))
	maps.Copy(out, base)
	maps.Copy(out, over)
	return out
}

// ParseObject refuses an object with a name twice, since servers differ in which value they take.
func ParseObject(data []byte) (args Object, err error) {
	if len(data) > MaxPayload || Parse(data, &args) != nil || args == nil {
		return nil, errors.New("the arguments must be a JSON object of less than 1 MiB")
	}
	if name, repeated := repeatedName(data); repeated {
		return nil, fmt.Errorf("the argument %q is given twice", Clip(name))
	}
	return args, nil
}

func repeatedName(data []byte) (string, bool) {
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
				return name, true
			}
			seen[name] = true
		}
	}
	return "", false
}

// Lookalike returns a name in doc that differs only in case from one on the path, or else "".
func Lookalike(doc any, path string) string {
	for name := range strings.SplitSeq(path, ".") {
		fields, _ := doc.(Object)
		for other := range fields {
			if other != name && strings.EqualFold(other, name) {
				return other
			}
		}
		doc = At(doc, name)
	}
	return ""
}

var trailingZeros = regexp.MustCompile(`^(-?\d+)\.0+$`)

// Scalar spells a value for a name. 9, 9.0 and " 9" are the same, since a model may write any.
func Scalar(v any) string {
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

// MapLeaves returns a copy of doc with each value that is no object or list replaced.
func MapLeaves(doc any, replace func(any) any) any {
	switch doc := doc.(type) {
	case Object:
		out := make(Object, len(doc))
		for name, v := range doc {
			out[name] = MapLeaves(v, replace)
		}
		return out
	case []any:
		out := make([]any, len(doc))
		for i, v := range doc {
			out[i] = MapLeaves(v, replace)
		}
		return out
	}
	return replace(doc)
}

// WithFloats returns doc as the schema validator wants it.
func WithFloats(doc any) any {
	return MapLeaves(doc, func(v any) any {
		if n, ok := v.(json.Number); ok {
			v, _ = n.Float64()
		}
		return v
	})
}

// Clip keeps a text short enough for a model's context.
func Clip(text string) string {
	const most = 300
	if len(text) <= most {
		return text
	}
	return strings.ToValidUTF8(text[:most], "") + "…"
}
