package workload

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"
)

// object reads one JSON object key by key. It notes each mistake with its path and value
// and carries on, so that one message lists all of them.
type object struct {
	path     string
	fields   map[string]json.RawMessage
	known    []string
	mistakes *[]error
}

// maxTime keeps sums of times far from overflow.
const maxTime = 1000 * time.Hour

// readObject calls read on the object in raw, then reports the keys that read never asked for.
func readObject(path string, raw json.RawMessage, mistakes *[]error, read func(*object)) {
	o := &object{path: path, fields: map[string]json.RawMessage{}, mistakes: mistakes}
	dec := json.NewDecoder(bytes.NewReader(raw))
	if open, _ := dec.Token(); open != json.Delim('{') {
		*mistakes = append(*mistakes, fmt.Errorf("%s is %s: want an object", strings.TrimSuffix(path, "."), excerpt(raw)))
		return
	}
	for dec.More() {
		token, _ := dec.Token() // Parse has checked the syntax.
		var value json.RawMessage
		_ = dec.Decode(&value)
		key := token.(string)
		if _, repeated := o.fields[key]; repeated {
			o.reject(key, "the key appears again, as %s", excerpt(value))
		}
		o.fields[key] = value
	}
	read(o)
	for _, key := range slices.Sorted(maps.Keys(o.fields)) {
		if !slices.Contains(o.known, key) {
			*mistakes = append(*mistakes, fmt.Errorf("unknown key %q (set to %s): the keys here are %s",
				path+key, excerpt(o.fields[key]), strings.Join(o.known, ", ")))
		}
	}
}

func excerpt(raw json.RawMessage) string {
	text := []rune(strings.Join(strings.Fields(string(raw)), " "))
	if len(text) > 60 {
		return string(text[:60]) + "..."
	}
	return string(text)
}

func (o *object) reject(key, format string, args ...any) {
	value := "not set"
	if raw, ok := o.fields[key]; ok {
		value = excerpt(raw)
	}
	*o.mistakes = append(*o.mistakes, fmt.Errorf("%s%s is %s: %s", o.path, key, value, fmt.Sprintf(format, args...)))
}

func (o *object) need(keys ...string) {
	for _, key := range keys {
		if _, ok := o.fields[key]; !ok {
			o.reject(key, "it is needed")
		}
	}
}

// field returns the key's value if it is a valid T, and the fallback otherwise.
func field[T any](o *object, key string, fallback T, want string, valid func(T) bool) T {
	o.known = append(o.known, key)
	raw, ok := o.fields[key]
	if !ok {
		return fallback
	}
	var value *T
	if json.Unmarshal(raw, &value) != nil || value == nil || valid != nil && !valid(*value) {
		o.reject(key, "want %s", want)
		return fallback
	}
	return *value
}

// bounds are the numbers that a key takes.
type bounds struct {
	low, high float64
	whole     bool
}

func (b bounds) hold(v float64) bool {
	return v >= b.low && v <= b.high && (!b.whole || v == math.Trunc(v))
}

func (b bounds) String() string {
	noun := "a number"
	if b.whole {
		noun = "a whole number"
	}
	return fmt.Sprintf("%s from %.0f to %.0f", noun, b.low, b.high)
}

func (o *object) number(key string, fallback float64, b bounds) float64 {
	return field(o, key, fallback, b.String(), b.hold)
}

func (o *object) amount(key string, fallback float64) float64 {
	return o.number(key, fallback, bounds{high: 1e12})
}

func (o *object) chance(key string, fallback float64) float64 {
	return o.number(key, fallback, bounds{high: 1})
}

func (o *object) count(key string, fallback, low, high int) int {
	return int(o.number(key, float64(fallback), bounds{float64(low), float64(high), true}))
}

func (o *object) seconds(key string, fallback float64) time.Duration {
	return time.Duration(math.Round(o.number(key, fallback, bounds{high: maxTime.Seconds()}) * 1e9))
}

// span is a number or [low, high].
type span [2]float64

func (s *span) UnmarshalJSON(raw []byte) error {
	var ends []*float64
	if json.Unmarshal(raw, &ends) == nil && len(ends) == 2 && !slices.Contains(ends, nil) {
		*s = span{*ends[0], *ends[1]}
		return nil
	}
	err := json.Unmarshal(raw, &s[0])
	s[1] = s[0]
	return err
}

func (o *object) span(key string, fallback float64, b bounds) span {
	return field(o, key, span{fallback, fallback}, b.String()+", or [low, high] of such", func(s span) bool {
		return b.hold(s[0]) && b.hold(s[1]) && s[0] <= s[1]
	})
}

func (o *object) counts(key string, fallback, low, high int) Counts {
	s := o.span(key, float64(fallback), bounds{float64(low), float64(high), true})
	return Counts{int(s[0]), int(s[1])}
}

func (o *object) millis(key string, fallback float64) Times {
	s := o.span(key, fallback, bounds{high: float64(maxTime.Milliseconds())})
	return Times{time.Duration(s[0] * 1e6), time.Duration(s[1] * 1e6)}
}

func (o *object) indexes(key string) []int {
	var list []int
	for _, i := range field(o, key, nil, "a list of indexes from 0", func(l []*int) bool {
		return !slices.ContainsFunc(l, func(i *int) bool { return i == nil || *i < 0 })
	}) {
		list = append(list, *i)
	}
	return list
}

func choice[T ~string](o *object, key string, fallback T, options ...T) T {
	return field(o, key, fallback, fmt.Sprintf("one of %q", options), func(v T) bool { return slices.Contains(options, v) })
}

func (o *object) child(key string, read func(*object)) {
	readObject(o.path+key+".", field(o, key, json.RawMessage("{}"), "an object", nil), o.mistakes, read)
}

func (o *object) children(key string, fallback []json.RawMessage, read func(*object)) {
	for i, raw := range field(o, key, fallback, "a list of objects", nil) {
		readObject(fmt.Sprintf("%s%s[%d].", o.path, key, i), raw, o.mistakes, read)
	}
}
