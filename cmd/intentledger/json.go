package main

import (
	"encoding/json"
	"fmt"
	"strconv"
	"unicode/utf16"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// jsonForm has zero values too, so that a script finds "serving": false.
var jsonForm = protojson.MarshalOptions{Multiline: true, UseProtoNames: true, EmitDefaultValues: true}

func printJSON(m proto.Message) error { return printData(jsonForm.Marshal(m)) }

// printJSONObject prints messages under their names. A nil one is left out.
func printJSONObject(messages map[string]proto.Message) error {
	object := map[string]json.RawMessage{}
	for name, m := range messages {
		if !m.ProtoReflect().IsValid() {
			continue
		}
		data, err := jsonForm.Marshal(m)
		if err != nil {
			return err
		}
		object[name] = data
	}
	return printData(json.MarshalIndent(object, "", "  "))
}

// printData also escapes the characters that JSON allows in a string but a terminal may act on.
func printData(data []byte, err error) error {
	if err != nil {
		return err
	}
	var out []byte
	for _, r := range string(data) {
		if r < 0x7f || strconv.IsPrint(r) {
			out = append(out, string(r)...)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, r) {
			out = fmt.Appendf(out, `\u%04x`, unit)
		}
	}
	_, err = fmt.Printf("%s\n", out)
	return err
}
