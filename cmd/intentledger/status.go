package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/common/release"
	"intentledger/internal/server/standby"
	"intentledger/internal/tools/apiclient"
)

const statusHelp = `Usage: intentledger status --addr ADDR [--json]

Shows the nodes, the partitions and their leaders, and what anything waits for. It exits
with 0 only if every partition can serve, and none is held after a restore. For a standby, 0 means
that it could take over.

Examples:
  intentledger status --addr 127.0.0.1:7400
  intentledger status --json | jq '.partitions[] | select(.serving | not)'`

func runStatus(ctx context.Context, args []string) error {
	f := newFlags("status", statusHelp)
	node := addClientFlags(f, 5*time.Second)
	asJSON := f.Bool("json", false, "print JSON")
	if err := f.parse(args); err != nil {
		return err
	}
	return node.with(ctx, func(ctx context.Context, client *apiclient.Client) error {
		status, err := client.MemberStatus(ctx)
		removed := errors.Is(err, apiclient.ErrRemoved)
		if err != nil && !removed {
			return err
		}
		if *asJSON {
			err = printJSON(status)
		} else {
			w := newTable()
			describeStatus(w, status)
			err = w.Flush()
		}
		switch {
		case err != nil:
			return err
		case removed:
			return apiclient.ErrRemoved
		case status.Held:
			return errors.New("the ledger is held after a restore")
		case standby.Leaves(status.Departure):
			return errors.New("the ledger has left this cluster, or is leaving it")
		case standby.Follows(status.Origin) && status.BehindMs == nil:
			return errors.New("the standby could not take over now")
		case status.Serving:
			return nil
		case status.Cluster == "":
			return errors.New("this node is in no cluster yet; if there is none, run intentledger init")
		case status.Level < release.LowestServed:
			return errors.New("the cluster serves no task until every member runs this release, or is removed")
		}
		return errors.New("not every partition can serve")
	})
}

// describeStatus writes tables whose cells end in tabs.
func describeStatus(w io.Writer, status *v1.StatusResponse) {
	names, leads, serving := map[uint64]string{}, map[uint64]int{}, 0
	for _, n := range status.Nodes {
		names[n.Member.GetId()] = n.Member.GetName()
	}
	for _, p := range status.Partitions {
		if p.Serving {
			leads[p.Leader]++
			serving++
		}
	}
	if status.Cluster == "" {
		fmt.Fprintln(w, "This node is in no cluster. These nodes have met:")
	} else {
		fmt.Fprintf(w, "Cluster %s: %d of %d partitions can serve.%s Its level is %d.\n",
			status.Cluster, serving, len(status.Partitions), either(status.Held, " It is HELD after a restore.", ""), status.Level)
	}
	if status.Origin != nil {
		fmt.Fprintln(w, describeOrigin(status))
	}
	if len(status.LeadingSites) > 0 {
		fmt.Fprintln(w, describeLeadingSites(status.LeadingSites))
	}

	hasSites := slices.ContainsFunc(status.Nodes, func(n *v1.NodeStatus) bool { return n.Member.GetSite() != "" })
	fmt.Fprintln(w, "\nNODE\t"+either(hasSites, "SITE\t", "")+"RACK\tADDRESS\tSTATE\tHOLDS\tLEADS\tPEERS\tVERSION\tLEVEL\tSCRUB")
	for _, n := range status.Nodes {
		m := n.Member
		place := either(hasSites, cmp.Or(m.GetSite(), "-")+"\t", "") + cmp.Or(m.GetRack(), "-")
		state := either(n.Up, "up", either(m.GetLost(), "lost", "down")) + either(m.GetDraining(), ", draining", "")
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%d\t%d\t%d\t%s\t%s\t%s\n", m.GetName(), place, m.GetAddr(), state,
			replicasOn(status, m.GetId()), leads[m.GetId()], n.Peers,
			cmp.Or(n.Version, "-"), either(n.Level > 0, fmt.Sprint(n.Level), "-"), describeScrub(n.Scrub))
	}

	var notes []string
	describe := func(label, noun string, p *v1.PartitionStatus) {
		var replicas []string
		var attempts uint64
		for _, r := range p.Replicas {
			leaving := len(p.MovingTo) > 0 && !slices.Contains(p.MovingTo, r.Node)
			replicas = append(replicas, names[r.Node]+":"+r.Role+either(leaving, "(leaving)", ""))
			attempts += r.LiveAttempts
			if r.WaitsFor != "" {
				notes = append(notes, fmt.Sprintf("Waiting: %s on %s, for %s", noun, names[r.Node], r.WaitsFor))
			}
		}
		leader := either(p.Leader != 0, names[p.Leader], "-")
		fmt.Fprintf(w, "%s\t%s\t%s\t%d\t%s\n", label, describeService(p), leader, attempts, strings.Join(replicas, " "))
	}
	if status.Directory != nil {
		fmt.Fprintln(w, "\nPARTITION\tSERVES\tLEADER\tATTEMPTS\tREPLICAS")
		describe("directory", "the directory", status.Directory)
	}
	for _, p := range status.Partitions {
		describe(fmt.Sprint(p.Partition), fmt.Sprint("partition ", p.Partition), p)
	}

	printJobs(w, status.Nodes)
	if len(status.Providers) > 0 {
		fmt.Fprintln(w, "\nNAMESPACE\tPROVIDER\tCHORES DUE\tBATCHES OUT\tLIMIT")
	}
	for _, p := range status.Providers {
		// Clients choose providers' names, so those are quoted before they reach a terminal.
		fmt.Fprintf(w, "%s\t%q\t%d\t%d\t%d\n", p.Namespace, p.Name, p.Queued, p.BatchesOut, p.Limit)
	}

	if name := awaitingWord(status, names); name != "" {
		notes = append(notes, fmt.Sprintf("Start the nodes that are down. If one is gone for good, see: intentledger vouch %s", name))
	}
	for _, warning := range status.Warnings {
		notes = append(notes, "Warning: "+warning)
	}
	if len(notes) > 0 {
		fmt.Fprintf(w, "\n%s\n", strings.Join(notes, "\n"))
	}
}

// awaitingWord names a node whose replica keeps a partition from serving until it hears from a peer
// that is down. It returns "" if there is none.
func awaitingWord(status *v1.StatusResponse, names map[uint64]string) string {
	if !slices.ContainsFunc(status.Nodes, func(n *v1.NodeStatus) bool { return !n.Up }) {
		return ""
	}
	for _, p := range status.Partitions {
		for _, r := range p.Replicas {
			if !p.Serving && strings.HasPrefix(r.WaitsFor, "word from") {
				return names[r.Node]
			}
		}
	}
	return ""
}

func describeService(p *v1.PartitionStatus) string {
	if p.Hold != v1.HoldState_HOLD_STATE_UNSPECIFIED {
		return strings.TrimPrefix(p.Hold.String(), "HOLD_STATE_")
	}
	return either(p.Serving, "yes", "NO")
}

func describeScrub(scrub *v1.ScrubStatus) string {
	if scrub == nil {
		return "-"
	}
	text := fmt.Sprintf("%.0f%%", 100*scrub.Progress)
	if scrub.LastFinishedAtMs != 0 {
		text += fmt.Sprintf(", last whole %v ago", time.Since(time.UnixMilli(scrub.LastFinishedAtMs)).Round(time.Second))
	}
	if scrub.Finds > 0 {
		text += fmt.Sprintf(", %d FOUND", scrub.Finds)
	}
	return text
}

// replicasOn counts a member's replicas, the directory's included.
func replicasOn(status *v1.StatusResponse, member uint64) (count int) {
	for _, p := range append(slices.Clip(status.Partitions), status.Directory) {
		if slices.ContainsFunc(p.GetReplicas(), func(r *v1.ReplicaStatus) bool { return r.Node == member }) {
			count++
		}
	}
	return count
}

func either(condition bool, yes, no string) string {
	if condition {
		return yes
	}
	return no
}
