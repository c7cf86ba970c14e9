package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"intentledger/internal/tools/apiclient"
	"intentledger/internal/tools/backup"
)

const backupHelp = `Usage: intentledger backup --addr ADDR --to PLACE [--follow] [--keep PERIOD]

Copies a serving cluster into a folder or a bucket: every namespace's tasks, its providers and its keys.
It needs an operator of the whole cluster. The backup has all that was acknowledged before it began.
Run again on the same place, it adds only what is new. It may be stopped at any moment. With --ca,
the backup is signed.

With --follow it keeps the backup within seconds of the cluster, through any outage, until it
is stopped.

A bucket needs AWS_REGION, or AWS_ENDPOINT_URL if it is not at AWS, and credentials such as
AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.

Examples:
  intentledger backup --addr 127.0.0.1:7400 --to /backups/ledger
  intentledger backup --addr 10.0.0.1:7400 --ca certs/ca.crt --key-file on-call.key --to s3://backups/ledger --follow --keep 30d`

const (
	// A backup that follows speaks up once it is this far behind, and otherwise only now and then.
	noteworthyLag   = 5 * time.Second
	reportCalmEvery = time.Minute
)

// addPatientFlags is addClientFlags for a command that takes as long as its data needs.
func addPatientFlags(f flags) *clientFlags {
	node := addClientFlags(f, time.Minute)
	f.Lookup("timeout").Usage = "give up once the cluster has not answered for this `TIME`"
	return node
}

// withOptions runs do under ctx itself, so that the timeout bounds each request and not the whole.
func (c *clientFlags) withOptions(ctx context.Context, do func(backup.Options) error) error {
	return c.with(ctx, func(_ context.Context, client *apiclient.Client) error {
		return do(backup.Options{Client: client, Timeout: c.timeout, Progress: &backup.Progress{}})
	})
}

func runBackup(ctx context.Context, args []string) error {
	f := newFlags("backup", backupHelp)
	node := addPatientFlags(f)
	var to place
	f.Var(&to, "to", "`PLACE` of the backup, a folder or s3://BUCKET/PREFIX: a new or empty one, or this cluster's last")
	var keep period
	f.Var(&keep, "keep", "keep 30 earlier states over this `PERIOD`, such as 30d, or none with 0 (default: as the last run did, and at first none)")
	follow := f.Bool("follow", false, "go on copying until stopped")
	signedBy := addSignedBy(f, node)
	if err := f.parse(args, "to"); err != nil {
		return err
	}
	if keep > 0 && keep < period(time.Second) {
		return f.mistake("--keep must be 0, or at least 1s")
	}
	progress := &backup.Progress{}
	folder, err := to.create(ctx, node.timeout, progress)
	if err != nil {
		return err
	}
	defer folder.Close()
	for _, damage := range folder.DamagedStates() {
		fmt.Fprintln(os.Stderr, "Warning:", damage)
	}
	if f.given("keep") {
		folder.Keep(time.Duration(keep))
	}
	var added int64
	err = node.withOptions(ctx, func(o backup.Options) error {
		o.Progress = progress
		if err := startSigning(ctx, folder, o, signedBy(folder)); err != nil {
			return err
		}
		report := &copyReport{what: "backup", progress: o.Progress, began: time.Now()}
		err := withProgress(func() error { return folder.Copy(ctx, o, *follow) }, func() string { return describeBackup(report, folder.Manifest(), *follow) })
		added = o.Progress.Bytes.Load()
		return err
	})
	m := folder.Manifest()
	switch stopped := ctx.Err() != nil; {
	case stopped && m.Time.IsZero():
		return errors.New("stopped before the first backup had finished; run it again to go on")
	case stopped && !*follow:
		return fmt.Errorf("stopped; %s has all that was acknowledged before %s", &to, clock(m.Time.UnixMilli()))
	case err != nil && !stopped:
		return err
	}
	fmt.Printf("Copied %s. The backup in %s is %s, and has all that cluster %s acknowledged before %s.\n",
		byteSize(added), &to, byteSize(m.Size()), m.Cluster, clock(m.Time.UnixMilli()))
	return nil
}

func describeBackup(r *copyReport, m backup.Manifest, follow bool) string {
	reached := int(r.progress.Partitions.Load())
	switch {
	case len(m.Partitions) == 0:
		return "Waiting for the cluster."
	case !follow || m.Time.IsZero() || reached < len(m.Partitions):
		return r.copying(reached, len(m.Partitions))
	}
	return r.following(m.Time, fmt.Sprintf(" The backup is %s in %d files.", byteSize(m.Size()), len(m.Files)))
}

// A copyReport words the progress of a backup, or of a standby.
type copyReport struct {
	what     string
	progress *backup.Progress
	began    time.Time
	calmAt   time.Time // When it last said that all is well, unless it has said otherwise since.
}

func (r *copyReport) copying(reached, partitions int) string {
	copied := r.progress.Bytes.Load()
	return fmt.Sprintf("Copied %s; %d of %d partitions are up to date.%s%s",
		byteSize(copied), reached, partitions, timeLeft(r.began, copied, r.progress.Left(partitions)), r.trouble())
}

func (r *copyReport) following(at time.Time, calmNote string) string {
	lag, trouble := time.Since(at).Round(100*time.Millisecond), r.trouble()
	if lag > noteworthyLag {
		r.calmAt = time.Time{}
		return fmt.Sprintf("Warning: the %s is %s behind.%s", r.what, lag, trouble)
	}
	if time.Since(r.calmAt) < reportCalmEvery {
		return ""
	}
	r.calmAt = time.Now()
	return fmt.Sprintf("Following, %s behind.%s", lag, calmNote)
}

func (r *copyReport) trouble() string {
	checking := r.what == "backup" && !r.progress.Checked.Load()
	return either(checking, " The folder is being checked.", "") + lastTrouble(r.progress)
}

func lastTrouble(progress *backup.Progress) string {
	if err := progress.Trouble.Swap(nil); err != nil {
		return fmt.Sprintf(" Trying again after: %v", *err)
	}
	return ""
}
