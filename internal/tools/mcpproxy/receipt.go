package mcpproxy

import (
	"bytes"
	"slices"

	"intentledger/internal/tools/jsondoc"

	"github.com/modelcontextprotocol/go-sdk/mcp"
)

// A receipt is the answer's own JSON, such as {"id": "B1"}, so that a worker in any SDK can read it.
// An answer that is plain text is stored as a JSON string.

// wholeResult is the field of a receipt that holds the MCP result, if the other fields cannot rebuild it.
const wholeResult = "_mcp"

// Receipt is the result as the ledger stores it. One that is too large loses its content
// rather than its commit.
func (a answer) Receipt() []byte {
	value := a.value()
	plain := jsondoc.Encode(value)
	if text := []byte(a.Text()); sameJSON(text, plain) {
		plain = text // A replay then has the very same text.
	}
	if len(plain) <= jsondoc.MaxPayload && sameResult(stored(plain), a) {
		return plain
	}
	fields, _ := value.(object)
	shortened := textResult("The result was too large to store. It began: " + jsondoc.Clip(a.Text()))
	for _, result := range []*mcp.CallToolResult{a.result, shortened} {
		if data := jsondoc.Encode(jsondoc.With(fields, wholeResult, asDocument(result))); len(data) <= jsondoc.MaxPayload {
			return data
		}
	}
	return answer{result: shortened}.Receipt()
}

// value is all the answer's fields in one object, or else its JSON, or else its text.
func (a answer) value() any {
	all := a.Document()
	var fields object
	for _, reading := range slices.Backward(all) {
		more, _ := reading.(object)
		fields = jsondoc.Merged(fields, more)
	}
	switch {
	case len(fields) > 0:
		return fields
	case len(all) > 0:
		return all[0]
	}
	return a.Text()
}

func sameJSON(text, encoded []byte) bool {
	var doc any
	return jsondoc.Parse(text, &doc) == nil && bytes.Equal(jsondoc.Encode(doc), encoded)
}

// sameResult ignores how a text spells its JSON, and whether structured content repeats the text.
func sameResult(a, b answer) bool {
	return bytes.Equal(a.essence(), b.essence())
}

// essence lists the distinct parts of a result.
func (a answer) essence() []byte {
	var parts [][]byte
	for _, content := range a.result.Content {
		text, isText := content.(*mcp.TextContent)
		var doc any
		if !isText || jsondoc.Parse([]byte(text.Text), &doc) != nil {
			doc = asDocument(content)
		}
		parts = append(parts, jsondoc.Encode(doc))
	}
	if a.result.StructuredContent != nil {
		parts = append(parts, jsondoc.Encode(a.result.StructuredContent))
	}
	if meta := forwardable(a.result.Meta); len(meta) > 0 {
		parts = append(parts, jsondoc.Encode(meta))
	}
	return bytes.Join(slices.CompactFunc(parts, bytes.Equal), []byte("\n"))
}

func asDocument(message interface{ MarshalJSON() ([]byte, error) }) (doc any) {
	data, _ := message.MarshalJSON() // It was decoded from JSON.
	_ = jsondoc.Parse(data, &doc)
	return doc
}

// stored is the inverse of receipt. It also reads a receipt from a person or an SDK.
func stored(receipt []byte) answer {
	var doc any
	if jsondoc.Parse(receipt, &doc) != nil {
		return answer{result: textResult(string(receipt))}
	}
	if text, ok := doc.(string); ok {
		return answer{result: textResult(text)}
	}
	fields, _ := doc.(object)
	if result := asResult(fields[wholeResult]); result != nil {
		return answer{result: result, fields: jsondoc.With(fields, wholeResult, nil)}
	}
	if result := asResult(fields); result != nil { // Release 0.2 stored the MCP result itself.
		return answer{result: result}
	}
	result := textResult(string(receipt))
	if fields != nil {
		result.StructuredContent = fields
	}
	return answer{result: result}
}

var resultFields = []string{"content", "structuredContent", "isError", "resultType", "_meta"}

// asResult returns nil unless doc is an MCP tool result and nothing more.
func asResult(doc any) *mcp.CallToolResult {
	fields, _ := doc.(object)
	for name := range fields {
		if !slices.Contains(resultFields, name) {
			return nil
		}
	}
	result := new(mcp.CallToolResult)
	if fields["content"] == nil && fields["structuredContent"] == nil || result.UnmarshalJSON(jsondoc.Encode(fields)) != nil {
		return nil
	}
	result.IsError = false // A check may have learnt of the effect from an error.
	if result.Content == nil {
		result.Content = []mcp.Content{}
	}
	return result
}
