package main

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/tools/apiclient"
)

const fenceHelp = `Usage: intentledger fence TASK ATTEMPT --note TEXT

Ends an attempt whose call hangs, as if its lease had run out, so that a retry can begin. ATTEMPT is
STEP/EPOCH, as intentledger claims shows it. The call may still act: its claim is then in doubt, and
is checked like any other. It needs an operator's key, and succeeds too if the attempt has ended.

Example:
  intentledger fence trip-9 hotel/1 --note 'the call has hung for an hour'`

func runFence(ctx context.Context, args []string) error {
	f := newFlags("fence", fenceHelp)
	node := addNamespacedFlags(f, reviewTimeout)
	note := f.String("note", "", "`TEXT` for the history: why")
	operands, err := f.parseOperands(args, "note")
	if err != nil {
		return err
	}
	if len(operands) != 2 {
		return f.mistake("name a task and an attempt")
	}
	slash := strings.LastIndex(operands[1], "/") // A step's name may have some too.
	epoch, err := strconv.ParseUint(operands[1][slash+1:], 10, 64)
	if slash < 1 || err != nil {
		return f.mistake("the attempt %q is not STEP/EPOCH, such as hotel/1", operands[1])
	}
	attempt := &v1.Attempt{Task: operands[0], Step: operands[1][:slash], Epoch: epoch}
	return node.with(ctx, func(ctx context.Context, client *apiclient.Client) error {
		_, err := client.Review.FenceAttempt(ctx, &v1.FenceAttemptRequest{Attempt: attempt, Note: *note})
		if err != nil {
			return err
		}
		_, err = fmt.Printf("The attempt %s has ended. A call that it had sent is checked; see intentledger claims.\n", plain(operands[1]))
		return err
	})
}
