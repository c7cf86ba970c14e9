package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/tools/apiclient"
)

const leadHelp = `Usage: intentledger lead SITE... --addr ADDR
       intentledger lead --anywhere --addr ADDR

Names the sites that lead, in order. The first of them that is well leads every partition, so
put it where the workers are. The leaders move within a few seconds, and status shows them.

Example:
  intentledger lead frankfurt paris`

func runLead(ctx context.Context, args []string) error {
	f := newFlags("lead", leadHelp)
	node := addClientFlags(f, 30*time.Second)
	anywhere := f.Bool("anywhere", false, "spread the leaders over all nodes again")
	operands, err := f.parseOperands(args)
	if err != nil {
		return err
	}
	var sites list
	for _, operand := range operands {
		if err := sites.Set(operand); err != nil {
			return f.mistake("%w", err)
		}
	}
	if *anywhere == (len(sites) > 0) {
		return f.mistake("name at least one site, or else give --anywhere")
	}
	return node.with(ctx, func(ctx context.Context, client *apiclient.Client) error {
		_, err := client.Admin.SetLeadingSites(ctx, &v1.SetLeadingSitesRequest{Sites: sites})
		if err == nil {
			fmt.Println(describeLeadingSites(sites))
		}
		return err
	})
}

func describeLeadingSites(sites []string) string {
	return either(len(sites) == 0, "All sites lead alike.", "The sites that lead, in order: "+strings.Join(sites, ", "))
}
