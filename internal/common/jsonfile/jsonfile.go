// Package jsonfile reads JSON files as editors save them.
package jsonfile

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Load gives a file's bytes to parse, and names the file in its error.
func Load[T any](path string, parse func([]byte) (*T, error)) (*T, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	parsed, err := parse(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return parsed, nil
}

// Value returns a file's one JSON value, in UTF-8 and with no space round it. The file is
// UTF-8 unless a byte order mark says otherwise. An error names the line at fault.
func Value(data []byte) (json.RawMessage, error) {
	data, _, err := transform.Bytes(unicode.BOMOverride(unicode.UTF8.NewDecoder()), data)
	if err != nil {
		return nil, err
	}
	line := func(offset int) int { return 1 + bytes.Count(data[:offset], []byte("\n")) }
	if at := bytes.IndexAny(data, "\ufffd\x00"); at >= 0 {
		return nil, fmt.Errorf("line %d is not UTF-8; save the file as UTF-8", line(at))
	}
	var value json.RawMessage
	if bad, ok := errors.AsType[*json.SyntaxError](json.Unmarshal(data, &value)); ok {
		return nil, fmt.Errorf("line %d is not valid JSON: %w", line(int(bad.Offset)), bad)
	}
	return value, nil
}
