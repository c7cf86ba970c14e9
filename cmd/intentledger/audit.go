package main

import (
	"context"
	"fmt"
	"strings"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/tools/apiclient"
)

const auditHelp = `Usage: intentledger audit [--after ID] [--json]

Lists who has changed keys, providers and limits, oldest first, in the namespaces that you operate.
The cluster keeps the newest 10,000 records, so copy them out if you need more. What a key did in a
task, its budgets included, is in intentledger task history.

Examples:
  intentledger audit
  intentledger audit --after 412 --json`

func runAudit(ctx context.Context, args []string) error {
	f := newFlags("audit", auditHelp)
	node := addClientFlags(f, keyTimeout)
	after := f.Uint64("after", 0, "list only the records after the one with this `ID`")
	asJSON := f.Bool("json", false, "print JSON")
	if err := f.parse(args); err != nil {
		return err
	}
	return node.with(ctx, func(ctx context.Context, client *apiclient.Client) error {
		listed, err := client.Admin.ListAudit(ctx, &v1.ListAuditRequest{AfterId: *after})
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(listed)
		}
		w := newTable()
		fmt.Fprintln(w, "ID\tTIME\tBY\tNAMESPACE\tOF\tCHANGE")
		for _, r := range listed.Records {
			fmt.Fprintf(w, "%d\t%s\t%s\t%s\t%s %s\t%s\n",
				r.Id, clock(r.AtMs), plain(r.Actor), plain(r.Namespace), strings.ToLower(word(r.Kind, "AUDIT_KIND_")), plain(r.Subject), plain(r.Change))
		}
		return w.Flush()
	})
}
