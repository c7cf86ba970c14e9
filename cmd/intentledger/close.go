package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/tools/apiclient"
)

const taskCloseHelp = `Usage: intentledger task close TASK --keep|--cancel [--note TEXT] [--retention TIME [--shorten]] [--json]

Ends a task for good. Its attempts are fenced, and later ones are refused. --keep leaves its
effects as they are. --cancel has the workers cancel them, newest first, but a
charge only once its bookings have gone; it needs an operator's key and a note. The command then
reports progress until no claim of the task waits, and exits with 1 if some wait for a person. The
work goes on if it is interrupted, and running it again picks the report up.

Examples:
  intentledger task close trip-9 --keep
  intentledger task close trip-9 --keep --retention 90d --no-wait
  intentledger task close trip-9 --keep --retention 1h --shorten
  intentledger task close trip-9 --cancel --note 'the traveller is ill; ticket 4711'`

func runTaskClose(ctx context.Context, args []string) error {
	f := newFlags("task close", taskCloseHelp)
	node := addNamespacedFlags(f, time.Hour)
	request := &v1.CloseTaskRequest{}
	keep := f.Bool("keep", false, "keep the task's effects")
	f.BoolVar(&request.Cancel, "cancel", false, "cancel the task's effects")
	f.StringVar(&request.Note, "note", "", "`TEXT` for the history: why")
	var retention period
	f.Var(&retention, "retention", "erase all but a tombstone once the task has been settled for this `TIME` (default: never)")
	f.BoolVar(&request.ShortenRetention, "shorten", false, "if the task was closed with a longer retention or none, replace that; needs an operator's key")
	f.BoolVar(&request.ReleaseAccounts, "release-accounts", false, "stop counting it against shared limits, and free its exclusive slots; needs an operator's key")
	noWait := f.Bool("no-wait", false, "return as soon as the task is closed")
	unknown := f.Bool("unknown", false, "close the name even if nothing is recorded for it")
	asJSON := f.Bool("json", false, "print JSON")
	var err error
	if request.Task, err = f.parseName(args, "task"); err != nil {
		return err
	}
	if *keep == request.Cancel {
		return f.mistake("give one of --keep and --cancel")
	}
	if request.Cancel && request.Note == "" {
		return f.mistake("--cancel needs a --note")
	}
	request.RetentionMs = retention.ms()
	wantsRetention := request.ShortenRetention
	f.Visit(func(given *flag.Flag) { wantsRetention = wantsRetention || given.Name == "retention" })
	if wantsRetention && request.RetentionMs == 0 {
		return f.mistake("--retention must be above 0: give 1ms to erase the task at once, or leave it out to keep the task for ever")
	}
	return node.with(ctx, func(ctx context.Context, client *apiclient.Client) error {
		if about, err := client.Review.DescribeTask(ctx, &v1.DescribeTaskRequest{Task: request.Task}); err != nil {
			return err
		} else if !about.Known && !*unknown {
			return fmt.Errorf("%w; to close it anyway, add --unknown", unknownTask(request.Task))
		}
		closed, err := client.Review.CloseTask(ctx, request)
		if err != nil {
			return err
		}
		closure := closed.Closure
		if request.Note != "" && request.Note != closure.Note {
			fmt.Fprintf(os.Stderr, "Your note was not recorded: %s was closed before, at %s by %s, with the note %q.\n",
				plain(request.Task), clock(closure.ClosedAtMs), plain(closure.Actor), closure.Note)
		}
		if !*noWait {
			if closure, err = awaitSettled(ctx, client, request.Task, closure); err != nil {
				return err
			}
		}
		if *asJSON {
			err = printJSON(closure)
		} else {
			_, err = fmt.Printf("%s is closed. %s\n", plain(request.Task), closureWords(closure))
		}
		if err == nil && !*noWait && !closure.Settled {
			return fmt.Errorf("claims that wait for a person: %d; see intentledger claims", closure.ForPerson)
		}
		return err
	})
}

func waitsOnlyForPerson(cl *v1.Closure) bool {
	return cl.EffectsLeft == 0 && cl.ForPerson > 0 && cl.ForPerson == cl.Waiting
}

// awaitSettled reports progress on standard error.
func awaitSettled(ctx context.Context, client *apiclient.Client, task string, closure *v1.Closure) (*v1.Closure, error) {
	shown, shownAt, hinted := "", time.Time{}, false
	for !closure.Settled && !waitsOnlyForPerson(closure) {
		switch words := closureWords(closure); {
		case words != shown && time.Since(shownAt) >= time.Second:
			fmt.Fprintln(os.Stderr, words)
			shown, shownAt = words, time.Now()
		case !hinted && time.Since(shownAt) >= 5*time.Second:
			fmt.Fprintln(os.Stderr, "No progress. `intentledger claims` says why claims wait. Ctrl-C ends only this report.")
			hinted = true
		}
		select {
		case <-ctx.Done():
			return nil, fmt.Errorf("%s is closed, and goes on settling: %w", plain(task), ctx.Err())
		case <-time.After(200 * time.Millisecond):
		}
		about, err := client.Review.DescribeTask(ctx, &v1.DescribeTaskRequest{Task: task})
		if err == nil {
			closure = about.Closure
		} else if connect.CodeOf(err) != connect.CodeUnavailable && ctx.Err() == nil {
			return nil, err
		}
	}
	return closure, nil
}

func closureWords(cl *v1.Closure) string {
	words := "It is settled."
	if !cl.Settled {
		words = fmt.Sprintf("Not settled yet; waiting claims: %d.", cl.Waiting)
	}
	switch {
	case cl.Cancelling, cl.EffectsLeft > 0:
		words += fmt.Sprintf(" Its effects are being cancelled, one after another. Cancelled so far: %d.", cl.Cancelled)
	case cl.Cancel:
		words += fmt.Sprintf(" Cancelled: %d, left standing: %d.", cl.Cancelled, cl.Kept)
	}
	if cl.Watched > 0 {
		words += fmt.Sprintf(" Voided claims that are still rechecked: %d.", cl.Watched)
	}
	switch {
	case cl.ShrunkAtMs != 0:
		words += " Only a tombstone is left, since " + clock(cl.ShrunkAtMs) + "."
	case cl.ShrinksAtMs != 0:
		words += " It shrinks to a tombstone at " + clock(cl.ShrinksAtMs) + "."
	case cl.RetentionMs != 0 && cl.Settled && cl.Watched == 0:
		words += " It is NOT erased while it holds an exclusive slot with no end in time. End that effect, or close it again with --release-accounts."
	case cl.RetentionMs != 0:
		words += fmt.Sprintf(" Its retention period of %v has not begun.", periodOf(cl.RetentionMs))
	}
	return words
}
