package client

import (
	"encoding/json"
	"encoding/xml"
	"errors"
	"testing"
)

func TestWhichErrorsShowThatACallMayHaveLeft(t *testing.T) {
	for err, want := range map[error]bool{
		errors.New("504 Gateway Timeout"):                        true,
		errors.New("the shop said 504"):                          true,
		errors.New("status_code=504"):                            true,
		errors.New("statusCode: 500"):                            true,
		errors.New("booking failed: 504"):                        true,
		errors.New("HTTP/1.1 502"):                               true,
		errors.New("no hotel has the postcode 501"):              false,
		xml.Unmarshal([]byte("<seat></s>"), new(any)):            true,
		errors.New("area_code=512"):                              false,
		errors.New("the check failed: 503 euros"):                false,
		errors.New("status 500"):                                 true,
		errors.New("read: unexpected EOF"):                       true,
		json.Unmarshal([]byte(`{"id":`), new(any)):               true,
		errors.New("503 is over the Gateway Inn's limit of 500"): false,
	} {
		if mayHaveLeft(err) != want {
			t.Errorf("%q: want %v", err, want)
		}
	}
}
