// Command wayfarer is a simulated travel firm: it runs a workload against the ledger and
// audits what the providers were made to do.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"intentledger/internal/rigs/wayfarer"
)

const usage = `wayfarer is a simulated travel firm that loads and audits an intentledger cluster.

  wayfarer demo                 show double bookings without the ledger, and none with it
  wayfarer run WORKLOAD.json    run a workload and audit it
  wayfarer merge REPORT.json... join the reports of a run's generators
  wayfarer plot REPORT.json     draw a run's waits and orphans over time
  wayfarer providers            serve simulated providers over HTTP

"wayfarer COMMAND --help" lists a command's flags.
`

var commands = map[string]func(ctx context.Context, args []string) error{
	"demo":      demoCommand,
	"run":       runCommand,
	"merge":     mergeCommand,
	"plot":      plotCommand,
	"providers": providersCommand,

	wayfarer.AssistCommand: func(ctx context.Context, _ []string) error { return wayfarer.Assist(ctx, os.Stdin, os.Stdout) },
}

// usageError is a mistake on the command line.
type usageError struct{ error }

func usagef(format string, args ...any) error { return usageError{fmt.Errorf(format, args...)} }

func main() {
	args := append(os.Args[1:], "")
	name, command := args[0], commands[args[0]]
	switch {
	case name == "help" || name == "-h" || name == "--help":
		fmt.Print(usage)
		return
	case command == nil:
		if name != "" {
			fmt.Fprintf(os.Stderr, "wayfarer: unknown command %q\n\n", name)
		}
		fmt.Fprint(os.Stderr, usage)
		os.Exit(2)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // A second signal ends the process at once.
	err := command(ctx, os.Args[2:])
	stop()
	if err == nil || errors.Is(err, flag.ErrHelp) {
		return
	}
	fmt.Fprintf(os.Stderr, "wayfarer %s: %v\n", name, err)
	if errors.As(err, &usageError{}) {
		os.Exit(2)
	}
	os.Exit(1)
}

// parse reads flags before and after the operands, and returns the operands.
func parse(flags *flag.FlagSet, help string, args []string) ([]string, error) {
	flags.SetOutput(io.Discard)
	var operands []string
	for {
		if err := flags.Parse(args); errors.Is(err, flag.ErrHelp) {
			fmt.Println(help)
			flags.SetOutput(os.Stdout)
			flags.PrintDefaults()
			return nil, err
		} else if err != nil {
			return nil, usagef("%w (--help lists the flags)", err)
		}
		if flags.NArg() == 0 {
			return operands, nil
		}
		operands, args = append(operands, flags.Arg(0)), flags.Args()[1:]
	}
}
