package mcpproxy

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"regexp"
	"strings"
	"time"

	"intentledger/internal/common/jsonfile"
)

// Load reads and checks a configuration file. Its errors name the key at fault.
func Load(path string) (*Config, error) { return jsonfile.Load(path, parse) }

func parse(data []byte) (*Config, error) {
	whole, err := jsonfile.Value(data)
	if err != nil {
		return nil, err
	}
	// Agents' hosts commonly give a tool call a minute, so a refusal must come well within it.
	c := &Config{Wait: duration{20 * time.Second}, Timeout: duration{2 * time.Minute}, Lease: duration{5 * time.Second}}
	if err := decode(whole, reflect.ValueOf(c).Elem(), ""); err != nil {
		return nil, err
	}
	return c, c.validate()
}

// decode is json.Unmarshal, except that its errors have the key's whole path, and that it
// refuses keys that are unknown, repeated or null: any of those could drop a protection.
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
		return wrong("must be %s, not %s", cmp.Or(wanted[bad.Type.Kind()], "a whole number in range, with no point or quotes"), clip(string(data)))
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
		for field, value := range into.Fields() {
			if field.IsExported() {
				fields[field.Tag.Get("json")] = value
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
			return fmt.Errorf("%s: unknown key; the keys here are %s", path, strings.Join(sorted(fields), ", "))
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
