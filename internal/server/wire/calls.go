package wire

import "encoding/base64"

// Text is a cursor as a client has it. It is empty for nil.
func (x *CallsCursor) Text() string {
	encoded, _ := x.MarshalVT() // It cannot fail.
	return base64.RawURLEncoding.EncodeToString(encoded)
}

// ParseCallsCursor reads what Text wrote.
func ParseCallsCursor(text string) (_ *CallsCursor, ok bool) {
	cursor := &CallsCursor{}
	encoded, err := base64.RawURLEncoding.DecodeString(text)
	return cursor, err == nil && cursor.UnmarshalVT(encoded) == nil
}
