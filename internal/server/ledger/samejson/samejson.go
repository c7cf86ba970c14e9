// Package samejson says whether two requests spell the same JSON.
package samejson

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"hash/maphash"
	"regexp"
	"slices"
	"strconv"
	"unicode/utf8"
)

// maxComparedBytes bounds the requests that are parsed to be compared.
const maxComparedBytes = 64 << 10

// MaxDecimalsBytes allows for a request whose every value is shorter than the null or true that stands for it.
const MaxDecimalsBytes = 3 * maxComparedBytes

var decimalNumber = regexp.MustCompile(`^-?\d+(?:\.\d+)?(?:[eE][-+]?\d+)?$`)

// Same reports whether two requests are the same bytes, or spell the same JSON object or array. Languages
// differ in the order of keys, in what they escape and in how they write a number, and a model may write 300 or 300.0.
// decimals is as in a ClaimRequest.
func (known *Comparer) Same(a, b, decimals []byte) bool {
	if bytes.Equal(a, b) {
		return true
	}
	first := known.of(a, decimals)
	return first.ok && first == known.of(b, decimals)
}

// Digest is the same for all spellings of a value. It is not ok for a text that Same compares only as bytes.
func (known *Comparer) Digest(text, decimals []byte) (digest [sha256.Size]byte, ok bool) {
	value := known.of(text, decimals)
	return value.digest, value.ok
}

// A jsonValue is not ok for a text whose reading would lose something. A bare number may be a code, such as 12E45.
type jsonValue struct {
	digest [sha256.Size]byte
	ok     bool
}

// A Comparer keeps the latest values by their texts' hashes, since one command may compare a request hundreds of times.
type Comparer map[[3]uint64]jsonValue

const valuesKept = 512

// The seeds change no answer. Nobody knows them, so nobody can choose two texts with one key.
var valuesSeeds = [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

func (known *Comparer) of(text, decimals []byte) jsonValue {
	text = bytes.TrimLeft(text, " \t\r\n")
	if len(text) == 0 || len(text) > maxComparedBytes || text[0] != '{' && text[0] != '[' && (text[0] != '"' || len(decimals) == 0) {
		return jsonValue{}
	}
	key := [3]uint64{maphash.Bytes(valuesSeeds[0], text), maphash.Bytes(valuesSeeds[1], text), maphash.Bytes(valuesSeeds[0], decimals)}
	value, found := (*known)[key]
	if found {
		return value
	}
	if json.Valid(text) {
		p := plainForm{rest: text, out: make([]byte, 0, 2*len(text))}
		var shape any
		if len(decimals) > 0 {
			_ = json.Unmarshal(decimals, &shape) // What is not read marks nothing.
		}
		p.value(shape)
		value = jsonValue{sha256.Sum256(p.out), !p.lossy}
	}
	if *known == nil || len(*known) >= valuesKept {
		*known = Comparer{}
	}
	(*known)[key] = value
	return value
}

// A plainForm turns valid JSON into bytes that every spelling of its value shares. encoding/json would take
// tens of times as long, and round large numbers.
type plainForm struct {
	rest, out []byte
	members   []plainMember // Of the objects that are open.
	lossy     bool
}

// A plainMember is a name and its value, by their places in out.
type plainMember struct{ from, valueAt, to int }

// next passes white space and separators, and returns the byte after them.
func (p *plainForm) next() byte {
	for p.rest[0] <= ' ' || p.rest[0] == ',' || p.rest[0] == ':' {
		p.rest = p.rest[1:]
	}
	return p.rest[0]
}

func (p *plainForm) copyByte() { p.out, p.rest = append(p.out, p.rest[0]), p.rest[1:] }

// value takes the part of the request's decimals that is at the same place.
func (p *plainForm) value(decimals any) {
	switch first := p.next(); first {
	case '{':
		members, _ := decimals.(map[string]any)
		p.object(members)
	case '[':
		items, _ := decimals.([]any)
		for p.copyByte(); p.next() != ']'; {
			var item any
			if len(items) > 0 {
				item, items = items[0], items[1:]
			}
			p.value(item)
		}
		p.copyByte()
	case '"':
		from := len(p.out)
		if text := p.text(); decimals == true && decimalNumber.Match(text) {
			p.out = append(p.out[:from], 'd')
			p.number(text)
		}
	default:
		end := bytes.IndexAny(p.rest, ",]} \t\r\n")
		if first >= 'a' {
			p.out = append(p.out, first) // true, false or null
		} else {
			p.number(p.rest[:end])
		}
		p.rest = p.rest[end:]
	}
}

func (p *plainForm) object(decimals map[string]any) {
	p.copyByte()
	outer, from := len(p.members), len(p.out)
	for p.next() != '}' {
		m := plainMember{from: len(p.out)}
		name := p.text()
		m.valueAt = len(p.out)
		p.value(decimals[string(name)])
		m.to = len(p.out)
		p.members = append(p.members, m)
	}
	members, to := p.members[outer:], len(p.out)
	byName := func(a, b plainMember) int { return bytes.Compare(p.out[a.from:a.valueAt], p.out[b.from:b.valueAt]) }
	slices.SortFunc(members, byName)
	for i, m := range members {
		p.lossy = p.lossy || i > 0 && byName(members[i-1], m) == 0 // Readers differ over a name that is given twice.
		p.out = append(p.out, p.out[m.from:m.to]...)
	}
	// Its digest takes its place, so that no level of nesting copies those within it again.
	digest := sha256.Sum256(p.out[to:])
	p.out, p.members = append(p.out[:from], digest[:]...), p.members[:outer]
	p.copyByte()
}

func (p *plainForm) text() []byte {
	end, escaped := 1, false
	for ; p.rest[end] != '"'; end++ {
		if p.rest[end] == '\\' {
			end, escaped = end+1, true
		}
	}
	text := p.rest[1:end]
	if escaped {
		var decoded string
		_ = json.Unmarshal(p.rest[:end+1], &decoded) // It is valid.
		text = []byte(decoded)
	}
	p.lossy = p.lossy || bytes.ContainsRune(text, utf8.RuneError) // That also finds bad bytes, and half a character.
	p.out = strconv.AppendInt(append(p.out, '"'), int64(len(text)), 10)
	p.out, p.rest = append(append(p.out, '"'), text...), p.rest[end+1:]
	return text
}

// number writes digits, with no zero at either end, and the power of ten that they are multiplied by.
func (p *plainForm) number(text []byte) {
	var power int64
	var tooLarge error
	if e := bytes.IndexAny(text, "eE"); e >= 0 {
		power, tooLarge = strconv.ParseInt(string(text[e+1:]), 10, 16)
		text = text[:e]
	}
	text, negative := bytes.CutPrefix(text, []byte("-"))
	whole, fraction, _ := bytes.Cut(text, []byte("."))
	p.out = append(p.out, '#')
	from := len(p.out)
	p.out = append(append(p.out, whole...), fraction...)
	digits := bytes.TrimRight(p.out[from:], "0")
	power += int64(len(whole) - len(digits))
	if p.out = append(p.out[:from], bytes.TrimLeft(digits, "0")...); len(digits) > 0 {
		p.out = strconv.AppendBool(strconv.AppendInt(append(p.out, 'e'), power, 10), negative)
		p.lossy = p.lossy || tooLarge != nil
	}
}
