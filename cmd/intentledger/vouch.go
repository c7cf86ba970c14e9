package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/tools/apiclient"
)

const vouchHelp = `Usage: intentledger vouch NODE --addr ADDR [--accept-data-loss]

After a reboot a node cannot tell its disk from an old copy, so its replicas wait to hear
from all their peers. If a peer is gone for good, this command lets them go on without it.

If the disk is an old copy after all, acknowledged writes can be lost and effects repeated.
So the partitions concerned are then held, until intentledger release-hold.
Without --accept-data-loss the command lists what is at risk and changes nothing.

Examples:
  intentledger vouch n1
  intentledger vouch n1 --accept-data-loss`

func runVouch(ctx context.Context, args []string) error {
	f := newFlags("vouch", vouchHelp)
	node := addClientFlags(f, 15*time.Second)
	accept := f.Bool("accept-data-loss", false, "vouch, instead of only listing the risks")
	name, err := f.parseName(args, "node")
	if err != nil {
		return err
	}
	return node.with(ctx, func(ctx context.Context, client *apiclient.Client) error {
		vouched, err := client.Admin.Vouch(ctx, &v1.VouchRequest{Node: name, AcceptDataLoss: *accept})
		if err != nil {
			return err
		}
		if len(vouched.Risks) == 0 {
			fmt.Printf("No replica on %s waits to be vouched for.\n", name)
			return nil
		}
		fmt.Println(either(*accept, "Vouched for "+name+", at these risks:", "Vouching for "+name+" has these risks:"))
		for _, risk := range vouched.Risks {
			fmt.Println(" ", risk)
		}
		if !*accept {
			return errors.New("nothing was changed; to go ahead, add --accept-data-loss")
		}
		return nil
	})
}
