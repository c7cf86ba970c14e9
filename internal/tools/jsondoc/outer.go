package jsondoc

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"unicode/utf8"

	"github.com/segmentio/encoding/json"
)

var errNotJSON = errors.New("it is not valid JSON in UTF-8")

// ParseOuter checks all of an object, but decodes only the wanted fields. The others stay json.RawMessage.
// That is a tenth of the work for a large body. The document shares data's memory.
//
// It refuses a name that is given twice in what it decodes, since servers differ in which they take. Its errors quote no value.
func ParseOuter(data []byte, wanted func(name string) bool) (any, error) {
	rest, isObject := bytes.CutPrefix(data, []byte("{"))
	if !isObject || !utf8.Valid(data) {
		return nil, errNotJSON
	}
	if isDeeperThan(maxDepth, data) {
		return nil, errTooDeep
	}
	fields := Object{}
	next := func(mark string, into any) (ok bool) {
		var err error
		if rest, ok = bytes.CutPrefix(rest, []byte(mark)); ok {
			rest, err = json.Parse(rest, into, json.ZeroCopy)
		}
		return ok && err == nil
	}
	for mark := ""; string(bytes.TrimLeft(rest, " \t\r\n")) != "}"; mark = "," {
		var name *string
		var raw json.RawMessage
		if !next(mark, &name) || name == nil || !next(":", &raw) {
			return nil, errNotJSON
		}
		_, isRepeated := fields[*name]
		repeated, value := *name, any(raw)
		if wanted(*name) && !isRepeated {
			value = nil
			_ = Parse(raw, &value) // It has been checked.
			repeated, isRepeated = repeatedName(raw)
		}
		if isRepeated {
			return nil, fmt.Errorf("the field %q is given twice", Clip(repeated))
		}
		fields[*name] = value
	}
	return fields, nil
}

// Fields returns those of an object, still encoded, or nil for any other text. They share data's memory.
func Fields(data []byte) (fields map[string]json.RawMessage) {
	if !Valid(data) {
		return nil
	}
	if _, err := json.Parse(data, &fields, json.DontCopyRawMessage); err != nil {
		return nil
	}
	return fields
}

// ParseList is as strict as ParseOuter, and decodes all.
func ParseList(data []byte) (list []any, _ error) {
	if isDeeperThan(maxDepth, data) {
		return nil, errTooDeep
	}
	if Parse(data, &list) != nil || !utf8.Valid(data) {
		return nil, errNotJSON
	}
	if name, repeated := repeatedName(data); repeated {
		return nil, fmt.Errorf("the field %q is given twice", Clip(name))
	}
	return list, nil
}

// Equal compares JSON texts by value, so that the order of fields does not matter, and 300 is 300.0.
func Equal(a, b []byte) bool {
	value := func(text []byte) (any, bool) {
		var doc any
		err := Parse(text, &doc)
		return MapLeaves(doc, func(v any) any {
			if n, ok := v.(json.Number); ok {
				return json.Number(Scalar(n))
			}
			return v
		}), err == nil
	}
	if bytes.Equal(a, b) {
		return true
	}
	first, firstOK := value(a)
	second, secondOK := value(b)
	return firstOK && secondOK && reflect.DeepEqual(first, second)
}
