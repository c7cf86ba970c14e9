package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/tools/apiclient"
	"intentledger/internal/tools/backup"
)

func runStandby(ctx context.Context, args []string) error {
	return dispatch(ctx, "intentledger standby", []command{
		{"init", "make new nodes a standby of a cluster, in place of init", runStandbyInit},
		{"follow", "keep the standby up to date", runStandbyFollow},
		{"switch", "move the ledger to the standby, without losing a write", runStandbySwitch},
		{"promote", "have the standby take over from a cluster that is lost", runStandbyPromote},
	}, args)
}

// pairFlags say how to reach a standby, and the cluster that it follows.
type pairFlags struct {
	standby       *clientFlags
	from, keyFile *string
}

func addPairFlags(f flags) pairFlags {
	standby := addPatientFlags(f)
	standby.choose = apiclient.NewOfStandby
	return pairFlags{
		standby: standby,
		from:    f.String("from", "", "`HOST:PORT,...` of some nodes of the first cluster; --addr is the standby's"),
		keyFile: f.String("from-key-file", "", "`FILE` of the API key for the first cluster, if that is another than the standby's"),
	}
}

// withFirst runs do with the first cluster's options.
func (p pairFlags) withFirst(ctx context.Context, standby backup.Options, do func(backup.Options) error) error {
	first := *p.standby
	first.choose = apiclient.NewOfFirst
	if first.addrs = *p.from; *p.keyFile != "" {
		first.key, first.keyFile = "", *p.keyFile
	}
	client, err := first.dial(ctx)
	if err != nil {
		return fmt.Errorf("--from: %w", err)
	}
	defer client.Close()
	return do(backup.Options{Client: client, Timeout: standby.Timeout, Progress: standby.Progress})
}

func (p pairFlags) withStandby(ctx context.Context, do func(*backup.Standby) error) error {
	return p.standby.withOptions(ctx, func(o backup.Options) error {
		s, err := backup.DialStandby(ctx, o)
		if err != nil {
			return err
		}
		return do(s)
	})
}

const standbyInitHelp = `Usage: intentledger standby init --from ADDR --addr ADDR [--partitions N] [--replicas 3]

Makes a standby of the cluster at --from, out of the node at --addr and those that it has met.
They must have empty data folders, and may be any number. The standby gets the first cluster's
providers and API keys at once, and its tasks from intentledger standby follow.

Examples:
  intentledger standby init --from 127.0.0.1:7400 --addr 127.0.0.1:7500 --partitions 300
  intentledger standby init --from 10.0.0.1:7400 --from-key-file on-call.key \
    --addr 10.0.1.1:7400 --ca certs/ca.crt --key-file certs/first.key`

func runStandbyInit(ctx context.Context, args []string) error {
	f := newFlags("standby init", standbyInitHelp)
	pair, shape := addPairFlags(f), addShapeFlags(f)
	if err := f.parse(args, "from"); err != nil {
		return err
	}
	request, err := shape.request(f)
	if err != nil {
		return err
	}
	return pair.standby.withOptions(ctx, func(o backup.Options) error {
		return pair.withFirst(ctx, o, func(from backup.Options) error {
			s, warnings, err := backup.CreateStandby(ctx, from, o, request)
			for _, warning := range warnings {
				fmt.Fprintln(os.Stderr, "Warning:", warning)
			}
			if err == nil {
				fmt.Printf("Cluster %s is a standby: %d nodes, %d partitions. Next, run this as a service:\n  intentledger standby follow --from %s --addr %s\n",
					s.Routes.Cluster, len(s.Routes.Members), len(s.Routes.Routes), *pair.from, pair.standby.addrs)
			}
			return err
		})
	})
}

const standbyFollowHelp = `Usage: intentledger standby follow --from ADDR --addr ADDR [--spool DIR]

Copies the cluster at --from to its standby at --addr, and keeps that within a second, through any
outage. Run it as a service near the standby. It may be stopped at any moment, and goes on from
where the standby is. It exits with 0 once the standby has taken over.

Example:
  intentledger standby follow --from 10.0.0.1:7400 --addr 10.0.1.1:7400 --ca certs/ca.crt --key-file on-call.key`

func addSpool(f flags) *string {
	return f.String("spool", os.TempDir(), "`DIR` in which a first copy is sorted; it needs room for up to 16 of the first cluster's partitions")
}

func runStandbyFollow(ctx context.Context, args []string) error {
	f := newFlags("standby follow", standbyFollowHelp)
	pair, spool := addPairFlags(f), addSpool(f)
	if err := f.parse(args, "from"); err != nil {
		return err
	}
	_, err := pair.relay(ctx, func(r *backup.Relay) (*v1.Arrival, error) { return r.Follow(ctx, *spool) })
	switch {
	case ctx.Err() != nil:
		fmt.Println("Stopped following.")
	case err == nil:
		fmt.Println("The standby has taken over, so there is nothing more to follow.")
	default:
		return err
	}
	return nil
}

// relay runs one, unless the standby has taken over already.
func (p pairFlags) relay(ctx context.Context, run func(*backup.Relay) (*v1.Arrival, error)) (arrival *v1.Arrival, err error) {
	err = p.withStandby(ctx, func(s *backup.Standby) error {
		if arrival = s.Origin.Arrival; arrival != nil {
			return nil
		}
		return p.withFirst(ctx, s.Options, func(from backup.Options) error {
			r, err := s.NewRelay(ctx, from)
			if err != nil {
				return err
			}
			report := &copyReport{what: "standby", progress: s.Progress, began: time.Now()}
			return withProgress(func() (err error) {
				arrival, err = run(r)
				return err
			}, func() string {
				reached, of, at := r.Reached()
				if reached < of {
					return report.copying(reached, of)
				}
				return report.following(at, "")
			})
		})
	})
	return arrival, err
}

const standbySwitchHelp = `Usage: intentledger standby switch --from ADDR --addr ADDR [--max-pause 5s]

Moves the ledger from the cluster at --from to its standby at --addr, for good. It catches up,
seals the first cluster, copies the last writes, and opens the standby. No write is lost, and
workers wait for a moment and then follow by themselves.

If it is interrupted, run it again. A switch that is not decided within --max-pause is called off
by the first cluster itself, which then serves again.

Example:
  intentledger standby switch --from 10.0.0.1:7400 --addr 10.0.1.1:7400 --ca certs/ca.crt --key-file on-call.key`

const afterSwitch = `The ledger has moved to the cluster at %s, with every write. Next:
  1. Give workers that address for their next start. Until then, keep the first cluster running: it sends them on.
  2. Back the new cluster up to a new folder.
  3. Stop the first cluster, and delete its data folders. Erasure no longer reaches them.
`

func runStandbySwitch(ctx context.Context, args []string) error {
	f := newFlags("standby switch", standbySwitchHelp)
	pair, spool := addPairFlags(f), addSpool(f)
	pause := f.Duration("max-pause", 5*time.Second, "call the switch off once clients have waited for this `TIME`")
	if err := f.parse(args, "from"); err != nil {
		return err
	}
	if *pause < time.Millisecond || *pause > 10*time.Minute {
		return f.mistake("--max-pause must be from 1ms to 10m")
	}
	arrival, err := pair.relay(ctx, func(r *backup.Relay) (*v1.Arrival, error) { return r.Switch(ctx, *spool, *pause) })
	switch {
	case err != nil && ctx.Err() != nil:
		return errors.New("stopped before the switch had finished; run it again")
	case err != nil:
		return err
	case arrival.Number == 0:
		return errors.New("the standby has been promoted by force; to seal the first cluster, run intentledger standby promote with --from")
	}
	return pair.withStandby(ctx, func(s *backup.Standby) error {
		held, err := s.AwaitOpening(ctx)
		if held {
			return errors.New("the ledger has moved here, but is held, because this cluster has lost writes; see intentledger status")
		}
		if err == nil {
			fmt.Printf(afterSwitch, pair.standby.addrs)
		}
		return err
	})
}

const standbyPromoteHelp = `Usage: intentledger standby promote --addr ADDR --accept-data-loss [--from ADDR]

Has the standby at --addr take over with what it has, when the first cluster is lost. That is a
restore: the ledger serves reads at once, and is held until you have reconciled it and run
intentledger release-hold. Every API key but yours is suspended until you confirm it.

This cannot stop a first cluster that is only cut off. If that comes back, run this again with
--from, which seals it for good and sends its workers on. That exits with 1 unless every
partition has logged its seal. If --from leads to any other cluster, nothing is changed.

Example:
  intentledger standby promote --addr 10.0.1.1:7400 --accept-data-loss`

const afterRelease = `Cluster %s has taken over already, and is NOT held, so it grants claims.
What the first cluster has granted since %s can be granted again, unless it is on record here.
If that cluster has run since you reconciled, record its calls now:  intentledger reconcile --apply
`

func runStandbyPromote(ctx context.Context, args []string) error {
	f := newFlags("standby promote", standbyPromoteHelp)
	pair := addPairFlags(f)
	accepted := f.Bool("accept-data-loss", false, "give up the writes that the standby lacks")
	if err := f.parse(args); err != nil {
		return err
	}
	if !*accepted {
		return f.mistake("a promotion loses the writes that the standby lacks. If the first cluster runs, use intentledger standby switch. If not, add --accept-data-loss")
	}
	return pair.withStandby(ctx, func(s *backup.Standby) error {
		if err := pair.lookForRival(ctx, s); err != nil {
			return fmt.Errorf("%w. Nothing was changed. Leave --from out only if you know that no other cluster serves this ledger", err)
		}
		arrival, held, err := s.Promote(ctx)
		switch {
		case err != nil:
			return err
		case arrival.Number != 0:
			fmt.Println("The standby has taken over already, in a planned switch. Nothing was changed.")
			return nil
		case !held:
			fmt.Printf(afterRelease, s.Routes.Cluster, clock(arrival.WholeBeforeMs))
		default:
			fmt.Printf("Cluster %s has taken over. ", s.Routes.Cluster)
			fmt.Print(nextSteps("standby", clock(arrival.WholeBeforeMs), arrival.MayLackOlder, pair.standby.addrs))
			if s.Client.Key() != "" {
				fmt.Println("The other API keys are suspended. Revoke those that you do not trust, and run intentledger key confirm --all.")
			}
		}
		if *pair.from == "" {
			return nil
		}
		if err := pair.withFirst(ctx, s.Options, func(from backup.Options) error { return s.Retire(ctx, from) }); err != nil {
			return fmt.Errorf("the first cluster may still grant: %w. %s its nodes and run this again, or make sure that all of them stay stopped",
				err, either(held, "Before you release the hold, start", "Start"))
		}
		fmt.Println("The first cluster is sealed for good, and sends its workers here.")
		return nil
	})
}

// lookForRival asks the cluster at --from only briefly, since one that is lost must not hold a promotion up.
func (p pairFlags) lookForRival(ctx context.Context, s *backup.Standby) error {
	if *p.from == "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	return p.withFirst(ctx, s.Options, func(from backup.Options) error { return s.LookForRival(ctx, from) })
}

// describeOrigin is a line for the status of a cluster that began as a standby.
func describeOrigin(status *v1.StatusResponse) string {
	first, arrival := status.Origin.Predecessors[len(status.Origin.Predecessors)-1], status.Origin.Arrival
	switch {
	case arrival.GetNumber() != 0:
		return fmt.Sprintf("It took over from cluster %s.", plain(first))
	case arrival != nil:
		return fmt.Sprintf("It was promoted by force, with all that cluster %s acknowledged before %s.", plain(first), clock(arrival.WholeBeforeMs))
	case status.BehindMs == nil:
		return fmt.Sprintf("It is a STANDBY of cluster %s, and could not take over now.", plain(first))
	}
	return fmt.Sprintf("It is a STANDBY of cluster %s, and %s behind.", plain(first), time.Duration(*status.BehindMs)*time.Millisecond)
}
