package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"intentledger/internal/common/certs"
)

const certsHelp = `Usage: intentledger certs --dir DIR HOST[,HOST...]...
       intentledger certs --dir DIR --revoke HOST

Makes what a cluster needs to leave loopback: a certificate authority, a first operator key,
and a folder for each node to start with (node --certs). Each argument is one node, with
every host name and IP address at which it is reached.

Run it again on the same DIR to add a node, or to renew one's certificate. A running node
takes up the files in its folder when they change.

--revoke shuts out every certificate that a node has had, once the other nodes have their
folders again. To revoke one certificate alone, give the path of a copy of it.

Examples:
  intentledger certs --dir certs 10.0.0.1 10.0.0.2 10.0.0.3
  intentledger certs --dir certs ledger4.internal,10.0.0.4`

func runCerts(_ context.Context, args []string) error {
	f := newFlags("certs", certsHelp)
	dir := f.String("dir", "", "`DIR` of the authority: empty or absent the first time")
	newFirst := f.Bool("new-first-key", false, "replace the first key, after losing every operator's key")
	var revoked list
	f.Var(&revoked, "revoke", "the first `HOST` of a node whose certificate was stolen, or the path of that certificate")
	operands, err := f.parseOperands(args, "dir")
	if err != nil {
		return err
	}
	if len(operands) == 0 && !*newFirst && len(revoked) == 0 {
		return f.mistake("name the nodes' hosts")
	}
	var nodes [][]string
	for _, operand := range operands {
		hosts := strings.Split(operand, ",")
		for _, host := range hosts {
			if err := certs.CheckHost(host); err != nil {
				return f.mistake("%w", err)
			}
		}
		nodes = append(nodes, hosts)
	}

	if _, err := os.Stat(filepath.Join(*dir, certs.CAKeyFile)); err != nil && len(revoked) > 0 {
		return fmt.Errorf("--revoke needs the authority's folder: %w", err)
	}
	authority, err := certs.OpenAuthority(*dir)
	if err != nil {
		return err
	}
	w := newTable()
	defer w.Flush()
	firstKey := filepath.Join(*dir, certs.FirstKeyFile)
	if authority.Created {
		fmt.Fprintf(w, "%s\tGive it to clients, as INTENTLEDGER_CA.\n", filepath.Join(*dir, certs.CAFile))
		fmt.Fprintf(w, "%s\tSecret: it admits nodes. Keep it off them.\n", filepath.Join(*dir, certs.CAKeyFile))
		fmt.Fprintf(w, "%s\tSecret: the first operator key, for init and key create.\n", firstKey)
	} else if *newFirst {
		if err := authority.NewFirstKey(); err != nil {
			return err
		}
		fmt.Fprintf(w, "%s\tSecret: the new first key. Copy the nodes' folders again, and restart the nodes.\n", firstKey)
	}
	for _, stolen := range revoked {
		if err := authority.Revoke(stolen); err != nil {
			return err
		}
		fmt.Fprintf(w, "%s\tRevoked. Copy every other node's folder to it again; none needs a restart.\n", stolen)
	}
	for _, hosts := range nodes {
		nodeDir, err := authority.IssueNode(hosts...)
		if err != nil {
			return err
		}
		fmt.Fprintf(w, "%s\tSecret: copy it to %s, for node --certs.\n", nodeDir, hosts[0])
	}
	return nil
}
