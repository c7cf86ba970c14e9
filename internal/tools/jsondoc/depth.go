package jsondoc

import (
	"bytes"
	"errors"

	"github.com/segmentio/encoding/json"
)

// The JSON library calls itself for each level, with no limit, and reads each level's text again. So depth is checked first.

// maxDepth is the limit on an agent's request, as in the MCP SDK. The ledger's copy has a few more levels around it.
const maxDepth, maxStoredDepth = 1000, maxDepth + 8

var errTooDeep = errors.New("it is nested more than 1,000 levels deep")

// Valid is false for a text that is too deep to be read.
func Valid(data []byte) bool { return !isDeeperThan(maxStoredDepth, data) && json.Valid(data) }

// isDeeperThan takes any text. Where that is no JSON, the library stops at the first mistake.
func isDeeperThan(limit int, data []byte) bool {
	if bytes.Count(data, []byte("["))+bytes.Count(data, []byte("{")) <= limit {
		return false
	}
	depth, inString := 0, false
	for i := 0; i < len(data) && depth <= limit; i++ {
		switch letter := data[i]; {
		case letter == '"':
			inString = !inString
		case inString && letter == '\\':
			i++
		case inString:
		case letter == '[' || letter == '{':
			depth++
		case letter == ']' || letter == '}':
			depth--
		}
	}
	return depth > limit
}
