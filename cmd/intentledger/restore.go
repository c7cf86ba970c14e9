package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"intentledger/internal/tools/backup"
)

const restoreHelp = `Usage: intentledger restore --from PLACE --addr ADDR [--at TIME] [--partitions N] [--replicas 3] [--confirm-keys NAME,...]
       intentledger restore --from PLACE [--at TIME] --check

Creates the cluster from a backup, in place of init. The nodes must have empty data folders, and
may be more or fewer than the old cluster's. It first reads the whole backup, and exits with 1 if
a file is damaged or missing, or if the cluster is in use. If it is interrupted, run it again.
With --ca, the backup must have been signed under that authority.

The new cluster is held: it grants no claim until you run intentledger release-hold.
The backup's API keys are suspended until you confirm them, here or with intentledger key confirm.

Examples:
  intentledger restore --from /backups/ledger --check
  intentledger restore --from s3://backups/ledger --addr 10.0.0.1:7400 --ca certs/ca.crt --key-file certs/first.key`

// nextSteps takes the time before which a copy has every write, unless mayLackOlder.
func nextSteps(kindOfCopy, wholeBefore string, mayLackOlder bool, addrs string) string {
	return fmt.Sprintf(afterRestore, wholeBefore, addrs, kindOfCopy, either(mayLackOlder, ", and older tasks may be missing too", ""),
		either(mayLackOlder, "for its whole books", "what was made since "+wholeBefore))
}

const afterRestore = `The %[3]s's time is %[1]s. Whatever the old cluster did after that is not on record%[4]s.
The cluster is held: it grants no claim, repeats no call and cancels nothing. Next:
  1. Make sure that the old cluster stays stopped.
  2. Ask each provider %[5]s, and record that:  intentledger reconcile --apply
  3. Settle the claims that are still open:  intentledger claims, intentledger settle
  4. intentledger release-hold --addr %[2]s --accept-data-loss
  5. Back the new cluster up to a new folder.
`

func runRestore(ctx context.Context, args []string) error {
	f := newFlags("restore", restoreHelp)
	node := addPatientFlags(f)
	shape := addShapeFlags(f)
	var from place
	f.Var(&from, "from", "`PLACE` of the backup, a folder or s3://BUCKET/PREFIX")
	var at time.Time
	f.Func("at", "take the last state that backup --keep has kept from this `TIME` or before, such as 2027-05-01T09:00:00Z (default: the latest)", setMoment(&at))
	onlyCheck := f.Bool("check", false, "only check the backup; this needs no cluster")
	signedBy := addSignedBy(f, node)
	unsigned := f.Bool("unsigned", false, "trust the backup whatever its signature, or without one")
	var confirmed list
	f.Var(&confirmed, "confirm-keys", "`NAMES` of API keys that have not been revoked since the backup, and are to work at once")
	if err := f.parse(args, "from"); err != nil {
		return err
	}
	request, err := shape.request(f)
	if err != nil {
		return err
	}
	total := &backup.Progress{}
	folder, err := from.open(ctx, node.timeout, total)
	if err != nil {
		return err
	}
	defer folder.Close()
	verify := func() error {
		if *unsigned {
			return nil
		}
		return checkSignature(folder, signedBy(folder))
	}
	if err := verify(); err != nil {
		return err
	}
	earlier := folder.States()
	if f.given("at") {
		covered, err := folder.Rewind(at)
		if err == nil && !covered {
			err = verify()
		}
		if err != nil {
			return err
		}
	}
	m := folder.Manifest()
	began := time.Now()
	err = withProgress(func() error { return folder.Check(ctx, total) }, func() string {
		checked := total.Bytes.Load()
		return fmt.Sprintf("Checked %s of about %s.%s%s", byteSize(checked), byteSize(m.Size()), timeLeft(began, checked, m.Size()-checked), lastTrouble(total))
	})
	if err != nil {
		return fmt.Errorf("%s: %w", &from, err)
	}
	backupTime := clock(m.Time.UnixMilli())
	fmt.Printf("The backup is whole: %d tasks and %s from cluster %s, as of %s.\n", total.Tasks.Load(), byteSize(total.Bytes.Load()), m.Cluster, backupTime)
	if *onlyCheck {
		for _, state := range earlier {
			if err := folder.CheckState(state); err != nil {
				fmt.Printf("Warning: its state from %s cannot be read: %v\n", clock(state.Time.UnixMilli()), err)
				continue
			}
			fmt.Printf("It keeps the state of %s, for --at.\n", clock(state.Time.UnixMilli()))
		}
		return nil
	}

	var restored backup.Restored
	err = node.withOptions(ctx, func(o backup.Options) error {
		began = time.Now()
		return withProgress(func() (err error) {
			restored, err = folder.Restore(ctx, o, request, confirmed)
			return err
		}, func() string {
			loaded := min(o.Progress.Bytes.Load(), total.Bytes.Load()) // Some is sent twice after a failover.
			return fmt.Sprintf("Loaded %s of %s.%s%s", byteSize(loaded), byteSize(total.Bytes.Load()),
				timeLeft(began, loaded, total.Bytes.Load()-loaded), cmp.Or(lastTrouble(o.Progress), lastTrouble(total)))
		})
	})
	for _, warning := range restored.Warnings {
		fmt.Fprintln(os.Stderr, "Warning:", warning)
	}
	if err != nil && ctx.Err() != nil {
		return errors.New("stopped before the restore had finished; run it again to go on")
	}
	if err != nil {
		return err
	}
	fmt.Printf("%s cluster %s: %d nodes, %d partitions.\n",
		either(restored.Resumed, "Finished restoring", "Restored"), restored.Routes.Cluster, len(restored.Routes.Members), len(restored.Routes.Routes))
	fmt.Print(nextSteps("backup", backupTime, m.MayLackOlder, node.addrs))
	return nil
}
