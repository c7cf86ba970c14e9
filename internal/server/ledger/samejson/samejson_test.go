package samejson

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

var knownValues Comparer

func samePayload(a, b []byte) bool { return knownValues.Same(a, b, nil) }

func TestOnlyTheStringsThatAreSaidToBeDecimalsAreComparedByValue(t *testing.T) {
	const request, decimals = `{"code":"7","rows":["7",{"price":"300"}]}`, `{"rows":[null,{"price":true}]}`
	var known Comparer
	for _, c := range []struct {
		from, to, decimals string
		same               bool
	}{
		{`"300"`, `"300.00"`, decimals, true},
		{`"300"`, `"3E+2"`, decimals, true},
		{`"300"`, `"300.00"`, "", false},
		{`"300"`, `"300.00"`, `{"rows":true}`, false},
		{`"300"`, `"300.01"`, decimals, false},
		{`"300"`, `"-300"`, decimals, false},
		{`"300"`, `"300 EUR"`, decimals, false},
		{`"300"`, `300`, decimals, false},
		{`:"7"`, `:"007"`, decimals, false},
		{`["7"`, `["7.0"`, decimals, false},
	} {
		stored := strings.Replace(request, c.from, c.to, 1)
		if got := known.Same([]byte(stored), []byte(request), []byte(c.decimals)); got != c.same {
			t.Errorf("%s with the decimals %q: same is %v", stored, c.decimals, got)
		}
	}
	if !known.Same([]byte(`"0.50"`), []byte(`"0.5"`), []byte("true")) {
		t.Error("a request that is one decimal differs from itself")
	}
}

func TestRequestsAreTheSameInAnySpellingAndOnlyThen(t *testing.T) {
	for _, pair := range [][2]string{
		{`{"price":300}`, `{"price":300.0}`},
		{`[1e+21,1e-7,-0.0,0.5]`, `[1000000000000000000000,1e-07,0,5E-1]`},
		{`{"10":1,"9":"<é>"}`, `{"9": "\u003c\u00e9\u003e", "10": 1}`},
	} {
		if !samePayload([]byte(pair[0]), []byte(pair[1])) {
			t.Errorf("%s differs from %s", pair[0], pair[1])
		}
	}
	different := []string{
		``, `12E45`, `12e45`, `[]`, `{}`, `[[]]`, `[null]`, `[0]`, `[false]`, `["0"]`, `[1,2]`, `[2,1]`, `[3]`, `[-3]`, `[30]`, `[0.3]`, `[0.03]`,
		`[1234567890123456789]`, `[1234567890123456788]`, `[1e99999]`, `[1e99998]`, `["\ud83d"]`, `["\ud83e"]`, "[\"\xff\"]", "[\"\xfe\"]",
		`{"a":1}`, `{"A":1}`, `{"a":2,"a":1}`, `{"a":1,"b":null}`, `["a",1]`, `{"a":1} {}`,
	}
	for i, a := range different {
		for j, b := range different {
			if samePayload([]byte(a), []byte(b)) != (i == j) {
				t.Errorf("%q and %q are judged wrongly", a, b)
			}
		}
	}
}

// spelled writes the value that values picks, in a way that style picks. It also returns the value's one plain form.
func spelled(values, style *rand.Rand, depth int) (text, plain string) {
	switch kind := values.IntN(4); {
	case depth > 0 && kind == 0:
		n, zeros := values.IntN(5)*50+1, style.IntN(3)
		return fmt.Sprintf("%d%s.0e-%d", n, strings.Repeat("0", zeros), zeros), fmt.Sprint(n)
	case depth > 1 || depth > 0 && kind == 1:
		word := []string{"<", "é", "51"}[values.IntN(3)]
		escaped, _ := json.Marshal(word)
		return []string{string(escaped), `"` + word + `"`}[style.IntN(2)], `"` + word + `"`
	}
	a, plainA := spelled(values, style, depth+1)
	b, plainB := spelled(values, style, depth+1)
	if values.IntN(2) == 0 {
		return "[" + a + ", " + b + "]", "[" + plainA + "," + plainB + "]"
	}
	return fmt.Sprintf([]string{`{"a":%s,"b":%s}`, `{"b":%[2]s, "a":%[1]s}`}[style.IntN(2)], a, b), "{" + plainA + "," + plainB + "}"
}

func TestGeneratedRequestsAreTheSameIfTheirValuesAre(t *testing.T) {
	style := rand.New(rand.NewPCG(1, 2))
	for seed := range uint64(100 * 100) {
		a, plainA := spelled(rand.New(rand.NewPCG(seed/100, 0)), style, 0)
		b, plainB := spelled(rand.New(rand.NewPCG(seed%100, 0)), style, 0)
		if samePayload([]byte(a), []byte(b)) != (plainA == plainB) {
			t.Fatalf("%s and %s are judged wrongly", a, b)
		}
	}
}

// A group or a turn compares each of a hundred requests with many others, on its shard's loop.
func TestComparingLargeRequestsAllocatesLittleAndReadsEachOnce(t *testing.T) {
	request := func(note int) []byte {
		return fmt.Appendf(nil, `{"rows":[%s0],"note":%d}`, strings.Repeat(`{"qty":1,"id":17,"price":100.0},`, 1500), note)
	}
	first, note := request(0), 0
	if n := testing.AllocsPerRun(5, func() { note++; samePayload(first, request(note)) }); n > 100 {
		t.Errorf("comparing a new request takes %v allocations", n)
	}
	second := request(-1)
	if n := testing.AllocsPerRun(5, func() { samePayload(first, second) }); n > 0 {
		t.Errorf("comparing two known requests takes %v allocations", n)
	}
}
