package conformance

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// fields are a command's arguments, a reply, or a question.
type fields map[string]any

// text is a field as a scenario writes it, or empty if it is absent.
func (f fields) text(key string) string {
	switch v := f[key].(type) {
	case nil:
		return ""
	case []any:
		parts := make([]string, len(v))
		for i := range v {
			parts[i] = fmt.Sprint(v[i])
		}
		return strings.Join(parts, ",")
	default:
		return fmt.Sprint(v)
	}
}

func (f fields) number(key string) int {
	n, _ := json.Number(f.text(key)).Int64()
	return int(n)
}

// mismatch describes the first of the wanted fields that f lacks, or an unwanted error.
func (f fields) mismatch(want fields) string {
	if f.text("error") != want.text("error") {
		return fmt.Sprintf("got %v, want error %q", f, want.text("error"))
	}
	for key := range want {
		matches := f.text(key) == want.text(key)
		if count, isMinimum := strings.CutSuffix(key, "_at_least"); isMinimum {
			matches = f.number(count) >= want.number(key)
		}
		if whole, isPart := strings.CutSuffix(key, "_has"); isPart {
			matches = strings.Contains(f.text(whole), want.text(key))
		}
		if whole, isUnwanted := strings.CutSuffix(key, "_lacks"); isUnwanted {
			matches = !strings.Contains(f.text(whole), want.text(key))
		}
		if !matches {
			return fmt.Sprintf("got %v, want %s=%s", f, key, want.text(key))
		}
	}
	return ""
}

type line struct {
	where, label, verb string
	args, want         fields
}

type script struct {
	name  string
	lines []line
}

func (s script) uses(verb string) bool {
	return slices.ContainsFunc(s.lines, func(l line) bool { return l.verb == verb })
}

func readScripts(t *testing.T) (scripts []script) {
	files, _ := filepath.Glob("scenarios/*.txt")
	for _, file := range files {
		data, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		for i, text := range strings.Split(string(data), "\n") {
			words := strings.Fields(text)
			switch {
			case len(words) == 0 || words[0] == "#":
			case words[0] == "==":
				name := strings.TrimSuffix(filepath.Base(file), ".txt") + ": " + strings.Join(words[1:], " ")
				scripts = append(scripts, script{name: name})
			default:
				s := &scripts[len(scripts)-1]
				s.lines = append(s.lines, parseLine(fmt.Sprintf("%s:%d", file, i+1), words))
			}
		}
	}
	if len(scripts) == 0 {
		t.Fatal("no scenarios")
	}
	return scripts
}

func parseLine(where string, words []string) line {
	l := line{where: where, args: fields{}, want: fields{}}
	if label, ok := strings.CutSuffix(words[0], "&"); ok {
		l.label, words = label, words[1:]
	}
	l.verb = words[0]
	into := l.args
	for _, word := range words[1:] {
		key, value, _ := strings.Cut(word, "=")
		switch {
		case word == "=>":
			into = l.want
		case value == "true":
			into[key] = true
		case json.Valid([]byte(value)) && value != "false":
			into[key] = json.Number(value)
		default:
			into[key] = value
		}
	}
	return l
}
