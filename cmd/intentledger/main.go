// Command intentledger runs and administers the nodes of a cluster.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"syscall"
)

var commands = []command{
	{"dev", "run a local cluster, or resume one", runDev},
	{"node", "run one node", runNode},
	{"init", "create the cluster, once", runInit},
	{"status", "show nodes and partitions, and what anything waits for", runStatus},
	{"claims", "list the claims that wait, and why", runClaims},
	{"claim", "find a claim and its task by a token", runClaim},
	{"settle", "state by hand what became of a claim", runSettle},
	{"report", "pass on a provider's late word on a call", runReport},
	{"fence", "end an attempt whose call hangs", runFence},
	{"task", "find a task, show it, what stands in it or its history, or close it", runTask},
	{"find", "find claims by a name or a confirmation number", runFind},
	{"index", "turn the index that makes find quick on or off", runIndex},
	{"spending", "add up or list the entries of a period", runSpending},
	{"feed", "turn a namespace's feed on or off", runFeed},
	{"watch", "follow entries, effects and loose ends, or post them as webhooks", runWatch},
	{"provider", "set and list providers", runProvider},
	{"retention", "show or set when a namespace's idle tasks are erased", runRetention},
	{"account", "set and show the limits and slots that tasks share", runAccount},
	{"certs", "make the certificates and the first key of a cluster", runCerts},
	{"key", "create, list, narrow, revoke and confirm API keys", runKey},
	{"audit", "list who has changed keys, providers and limits", runAudit},
	{"drain", "move a node's replicas to the other nodes", runDrain},
	{"remove", "drain a node, and end its membership", runRemove},
	{"lead", "name the sites that lead", runLead},
	{"vouch", "let a node's replicas take part without their peers' word", runVouch},
	{"release-hold", "let a restored ledger grant claims again", runReleaseHold},
	{"version", "print the version and the level of this program", runVersion},
	{"backup", "copy the cluster into a folder, or keep the copy up to date", runBackup},
	{"restore", "create the cluster from a backup, in place of init", runRestore},
	{"standby", "keep a second cluster up to date, and move the ledger to it", runStandby},
	{"salvage", "merge what stopped nodes' folders still hold into a backup", runSalvage},
	{"import", "record effects that were made outside the ledger", runImport},
	{"reconcile", "compare a provider's statement with the ledger, and put that right", runReconcile},
	{"relay", "carry all of a machine's workers on one connection to each node", runRelay},
	{"mcp", "protect an agent's calls to an MCP server", runMCP},
	{"gateway", "protect an agent's requests to REST APIs and MCP servers", runGateway},
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // A second signal ends the process at once.
	err := dispatch(ctx, "intentledger", commands, os.Args[1:])
	if err == nil || errors.Is(err, flag.ErrHelp) {
		return
	}
	fmt.Fprintln(os.Stderr, "intentledger:", err)
	if errors.As(err, new(usageError)) {
		os.Exit(2)
	}
	os.Exit(1)
}
