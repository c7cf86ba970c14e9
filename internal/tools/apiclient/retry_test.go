package apiclient

import (
	"errors"
	"testing"

	"connectrpc.com/connect/v2"
)

func TestARetryKeepsTheReasonIfTheNodeSeesTheDeadlineFirst(t *testing.T) {
	reason := connect.NewError(connect.CodeUnavailable, "start the nodes")
	answers := []error{reason, connect.NewError(connect.CodeDeadlineExceeded, "")}
	err := Retry(t.Context(), func() (answer error) {
		answer, answers = answers[0], answers[1:]
		return answer
	})
	if !errors.Is(err, reason) {
		t.Errorf("it gives %v", err)
	}
}
