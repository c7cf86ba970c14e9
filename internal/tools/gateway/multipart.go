package gateway

import (
	"bytes"
	"errors"
	"io"
	"mime"
	"mime/multipart"
	"net/url"
)

// parts returns the fields of a multipart form, or nil for any other body. The form is stored and sent as it came. But
// its boundary is new with each request, so it is read and compared by these. A file's value is its name and content.
func (q *request) parts() (url.Values, error) {
	mediaType, params, _ := mime.ParseMediaType(q.Headers["Content-Type"])
	if q.Bytes == nil || mediaType != "multipart/form-data" {
		return nil, nil
	}
	fields := url.Values{}
	for reader := multipart.NewReader(bytes.NewReader(q.Bytes), params["boundary"]); ; {
		part, err := reader.NextPart()
		if err == io.EOF { //nolint:errorlint // A wrapped one means that the form was cut short.
			return fields, nil
		}
		var value []byte
		if err == nil {
			value, err = io.ReadAll(part)
		}
		if err != nil {
			return nil, errors.New("it is not a whole multipart form")
		}
		if name := part.FileName(); name != "" {
			value = append([]byte(name+"\x00"), value...)
		}
		fields.Add(part.FormName(), string(value))
	}
}

// fields returns those of a form of either type, or nil.
func (q *request) fields() url.Values {
	if q.Form != "" {
		return pairs(q.Form)
	}
	fields, _ := q.parts() // It was checked before it was stored.
	return fields
}
