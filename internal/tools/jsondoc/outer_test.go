package jsondoc

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"
	"unicode/utf8"
)

func FuzzParseOuterAgreesWithTheStandardLibrary(f *testing.F) {
	for _, text := range []string{
		`{}`, `{ }`, `[1]`, `{"a":1}`, `{ "a" : [1, {"b": null}] , "b" : "\u00e9" }`, `{"a":null,"b":null}`,
		`{"a":1,}`, `{,"a":1}`, `{"a" 1}`, `{"a":1}}`, `{"a":1} x`, `{null:1}`, `{1:1}`, `{"a":}`, `{"b":[1,]}`, `{`, "{\"b\":\"\xff\"}",
	} {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		text = bytes.TrimSpace(text)
		doc, err := ParseOuter(text, func(name string) bool { return name == "a" })
		if err != nil && strings.Contains(err.Error(), "twice") {
			return
		}
		if valid := json.Valid(text) && utf8.Valid(text) && text[0] == '{'; valid != (err == nil) || valid && !Equal(Encode(doc), text) {
			t.Errorf("%q is read as %v, %v", text, doc, err)
		}
	})
}

func TestANameThatIsGivenTwiceIsRefusedWhereItIsRead(t *testing.T) {
	for text, refused := range map[string]bool{`{"b":1,"\u0062":2}`: true, `{"a":[{"x":1,"x":2}]}`: true, `{"b":{"x":1,"x":2}}`: false} {
		if _, err := ParseOuter([]byte(text), func(name string) bool { return name == "a" }); (err != nil) != refused {
			t.Errorf("%s: %v", text, err)
		}
	}
}
