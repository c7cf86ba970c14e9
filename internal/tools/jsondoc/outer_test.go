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

func TestDeepNestingIsRefusedBeforeItIsRead(t *testing.T) {
	nested := func(depth int) []byte {
		return []byte(`{"text":"\"` + strings.Repeat("[", 2000) + `","a":` + strings.Repeat("[", depth-1) + strings.Repeat("]", depth-1) + "}")
	}
	all := func(string) bool { return true }
	if _, err := ParseOuter(nested(1000), all); err != nil || !Valid(nested(1001)) {
		t.Errorf("a request at the limit is refused, or its stored copy is: %v", err)
	}
	_, outerErr := ParseOuter(nested(1001), all)
	_, listErr := ParseList([]byte(strings.Repeat("[", 1001) + strings.Repeat("]", 1001)))
	if outerErr == nil || listErr == nil || Parse(nested(2000), new(any)) == nil || Valid(nested(2000)) || Fields(nested(2000)) != nil {
		t.Errorf("something deeper was read: %v, %v", outerErr, listErr)
	}
}
