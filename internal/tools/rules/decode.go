// Package rules is what the files of the MCP proxy and of the gateway have in common: templates, the rule that
// maps a call to an effect, the reading of answers, and checks. It knows neither MCP nor HTTP.
package rules

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"time"

	"intentledger/internal/tools/jsondoc"
)

// Mistakes collects what is wrong with a file, so that one run reports it all.
type Mistakes []error

// Add records a mistake at a key of the file, if wrong is true.
func (m *Mistakes) Add(wrong bool, key, format string, args ...any) {
	if wrong {
		*m = append(*m, fmt.Errorf("%s: %s", key, fmt.Sprintf(format, args...)))
	}
}

// Only reports a template that draws on anything but the given sources.
func (m *Mistakes) Only(key string, t Template, sources ...string) {
	for _, ref := range t.Refs() {
		m.Add(!slices.Contains(sources, ref.Source), key, "{%s} is not available here", ref)
	}
}

// Sorted returns a map's keys, so that mistakes come in one order.
func Sorted[V any](m map[string]V) []string { return slices.Sorted(maps.Keys(m)) }

// Duration is a time above 0, written as "30s".
type Duration struct{ time.Duration }

// UnmarshalJSON implements json.Unmarshaler.
func (d *Duration) UnmarshalJSON(data []byte) (err error) {
	var text string
	if json.Unmarshal(data, &text) == nil {
		if d.Duration, err = time.ParseDuration(text); err == nil && d.Duration > 0 {
			return nil
		}
	}
	return fmt.Errorf(`%s is not a time such as "30s" or "24h"`, data)
}

// Decode is json.Unmarshal, except that its errors have the key's whole path, and that it refuses keys that are
// unknown, repeated or null: any of those could drop a protection. data is one valid value, and key its own path.
func Decode(data json.RawMessage, into any, key string) error {
	return decode(data, reflect.ValueOf(into).Elem(), key)
}

func decode(data json.RawMessage, into reflect.Value, key string) error {
	wrong := func(format string, args ...any) error {
		return errors.New(strings.TrimPrefix(key+": ", ": ") + fmt.Sprintf(format, args...))
	}
	if into.Kind() == reflect.Pointer {
		into.Set(reflect.New(into.Type().Elem()))
		into = into.Elem()
	}
	_, custom := into.Addr().Interface().(json.Unmarshaler)
	custom = custom || into.Type() == reflect.TypeFor[regexp.Regexp]()
	switch kind := into.Kind(); {
	case string(data) == "null" && into.Type() != reflect.TypeFor[json.RawMessage]():
		return wrong("is null; give a value or leave the key out")
	case !custom && (kind == reflect.Struct || kind == reflect.Map):
		if data[0] != '{' {
			return wrong("must be an object, in { }")
		}
		return decodeObject(data, into, key)
	case !custom && kind == reflect.Slice:
		var items []json.RawMessage
		if json.Unmarshal(data, &items) != nil {
			return wrong("must be a list, in [ ]")
		}
		// No names is a choice, which differs from leaving the key out. No matchers is not.
		if len(items) > 0 || into.Type() == reflect.TypeFor[[]string]() {
			into.Set(reflect.MakeSlice(into.Type(), len(items), len(items)))
		}
		for i, item := range items {
			if err := decode(item, into.Index(i), fmt.Sprintf("%s[%d]", key, i)); err != nil {
				return err
			}
		}
		return nil
	}
	err := json.Unmarshal(data, into.Addr().Interface())
	if bad, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		wanted := map[reflect.Kind]string{reflect.Bool: "true or false", reflect.String: "text, in quotes", reflect.Struct: "text, in quotes", reflect.Pointer: "text, in quotes"}
		return wrong("must be %s, not %s", cmp.Or(wanted[bad.Type.Kind()], "a whole number in range, with no point or quotes"), jsondoc.Clip(string(data)))
	} else if err != nil {
		return wrong("%v", err)
	}
	return nil
}

func decodeObject(data json.RawMessage, into reflect.Value, key string) error {
	fields := map[string]reflect.Value{}
	if into.Kind() == reflect.Map {
		into.Set(reflect.MakeMap(into.Type()))
	} else {
		for _, field := range reflect.VisibleFields(into.Type()) {
			if name := field.Tag.Get("json"); name != "" {
				fields[name] = into.FieldByIndex(field.Index)
			}
		}
	}
	members, seen := json.NewDecoder(bytes.NewReader(data)), map[string]bool{}
	for _, _ = members.Token(); members.More(); { // The syntax has been checked.
		token, _ := members.Token()
		var member json.RawMessage
		_ = members.Decode(&member)
		name := token.(string)
		path := strings.TrimPrefix(key+"."+name, ".")
		value, known := fields[name]
		switch {
		case seen[name]:
			return fmt.Errorf("%s: is given twice", path)
		case into.Kind() == reflect.Map:
			value = reflect.New(into.Type().Elem()).Elem()
		case !known:
			return fmt.Errorf("%s: unknown key; the keys here are %s", path, strings.Join(Sorted(fields), ", "))
		}
		seen[name] = true
		if err := decode(member, value, path); err != nil {
			return err
		}
		if into.Kind() == reflect.Map {
			into.SetMapIndex(reflect.ValueOf(name), value)
		}
	}
	return nil
}
