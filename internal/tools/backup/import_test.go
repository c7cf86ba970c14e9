package backup

import (
	"context"
	"strings"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/api/intentledger/v1/ledgerv1connect"
	"intentledger/internal/tools/apiclient"
)

// An oldNode takes any import, since it does not see the fields that it would drop.
type oldNode struct {
	ledgerv1connect.AdminClient
	ledgerv1connect.ReviewClient
}

func (oldNode) Status(context.Context, *v1.StatusRequest) (*v1.StatusResponse, error) {
	return &v1.StatusResponse{Level: 1}, nil
}

func (oldNode) Import(context.Context, *v1.ImportRequest) (*v1.ImportResponse, error) {
	return &v1.ImportResponse{Imported: true}, nil
}

func TestNoRowIsSentToANodeThatWouldDropItsTerms(t *testing.T) {
	rows := []Row{{Effect: &v1.ImportRequest{Task: "a"}}, {Effect: &v1.ImportRequest{Task: "b", Pending: true}}}
	o := Options{Client: &apiclient.Client{Admin: oldNode{}, Review: oldNode{}}, Timeout: time.Minute, Progress: &Progress{}}
	must(t, Import(t.Context(), o, rows))
	if rows[0].Result == nil || rows[1].Result != nil || !strings.Contains(rows[1].Err.Error(), "level 2") {
		t.Errorf("the rows are %v", rows)
	}
}
