package client

import (
	"encoding/json"
	"errors"
	"testing"
)

func TestWhichErrorsShowThatACallMayHaveLeft(t *testing.T) {
	for err, want := range map[error]bool{
		errors.New("504 Gateway Timeout"):                        true,
		errors.New("the shop said 504"):                          true,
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
