package clustertest

import (
	"context"
	"fmt"

	"github.com/cespare/xxhash/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
)

// StartOutage fails just enough calls at a provider to begin its outage in a task's partition. The provider's checks
// must settle nothing. New claims then wait for a second.
func StartOutage(ctx context.Context, c *client.Client, provider, task string) error {
	const calls = 128
	neighbour := ""
	for i := 0; neighbour == "" || xxhash.Sum64String(neighbour)>>48 != xxhash.Sum64String(task)>>48; i++ {
		neighbour = fmt.Sprint("beside-", task, "-", i)
	}
	begun, err := c.Do(ctx, &v1.Op{Request: &v1.Op_Begin{Begin: &v1.BeginRequest{Task: neighbour, Step: "fail", AttemptId: "1", LeaseMs: 60_000}}})
	if err != nil {
		return err
	}
	attempt := begun.GetBegin().Attempt
	var fails []*v1.Op // The first of them shuts the task's gate, so all claims come before it.
	for i := range calls {
		id := fmt.Sprint(i)
		claim := &v1.ClaimRequest{Attempt: attempt, ClaimId: id, Intent: &v1.Intent{Kind: "seat", Subject: id}, Provider: provider}
		granted, err := c.Do(ctx, &v1.Op{Request: &v1.Op_Claim{Claim: claim}})
		if err != nil {
			return err
		}
		fails = append(fails, &v1.Op{Request: &v1.Op_Fail{Fail: &v1.FailRequest{Attempt: attempt, Token: granted.GetClaim().Claim.Token}}})
	}
	for _, fail := range fails {
		if _, err := c.Do(ctx, fail); err != nil {
			return err
		}
	}
	return nil
}
