package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/big"
	"os"
	"regexp"
	"strings"
	"text/tabwriter"
)

type command struct {
	name, summary string
	run           func(ctx context.Context, args []string) error
}

// A usageError is a mistake in the command line.
type usageError struct{ error }

func usagef(format string, args ...any) error {
	return usageError{fmt.Errorf(format, args...)}
}

// dispatch runs the command that args name. prefix is what was typed before them.
func dispatch(ctx context.Context, prefix string, commands []command, args []string) error {
	var list strings.Builder
	fmt.Fprintf(&list, "Usage: %s COMMAND [flags]\n\n", prefix)
	for _, c := range commands {
		fmt.Fprintf(&list, "  %-8s %s\n", c.name, c.summary)
	}
	fmt.Fprintf(&list, "\n%s COMMAND --help shows its flags and examples.", prefix)
	if len(args) == 0 {
		return usagef("no command\n\n%s", &list)
	}
	switch args[0] {
	case "help", "--help", "-help", "-h":
		if len(args) > 1 {
			return dispatch(ctx, prefix, commands, append(args[1:], "--help"))
		}
		fmt.Println(&list)
		return nil
	}
	for _, c := range commands {
		if c.name == args[0] {
			return c.run(ctx, args[1:])
		}
	}
	return usagef("unknown command %q\n\n%s", args[0], &list)
}

// flags are those of one command, with its help.
type flags struct {
	*flag.FlagSet
	help string
}

func newFlags(name, help string) flags {
	set := flag.NewFlagSet(name, flag.ContinueOnError)
	set.SetOutput(io.Discard)
	return flags{set, help}
}

// parse is for a command that takes only flags. The named ones must not be empty.
func (f flags) parse(args []string, required ...string) error {
	operands, err := f.parseOperands(args, required...)
	if err == nil && len(operands) > 0 {
		return f.mistake("unexpected argument %q", operands[0])
	}
	return err
}

// parseOperands returns the arguments that are not flags, wherever they stand.
func (f flags) parseOperands(args []string, required ...string) (operands []string, err error) {
	f.VisitAll(makeDecimal)
	for {
		if err := f.Parse(args); errors.Is(err, flag.ErrHelp) {
			return nil, errors.Join(err, f.printHelp())
		} else if err != nil {
			return nil, f.mistake("%w", err)
		}
		if f.NArg() == 0 {
			break
		}
		operands, args = append(operands, f.Arg(0)), f.Args()[1:]
	}
	for _, name := range required {
		if f.Lookup(name).Value.String() == "" {
			return nil, f.mistake("--%s is needed", name)
		}
	}
	return operands, f.checkPaths()
}

// remotePlace matches s3://bucket and vault:/backups, but not a drive such as C:/backups.
var remotePlace = regexp.MustCompile(`^[^/\\]{2,}:/`)

// checkPaths refuses a URL in any flag whose help calls its value a DIR or a FILE. It would be taken for a relative path,
// so that a backup to s3://bucket would land in a local folder named "s3:".
func (f flags) checkPaths() (err error) {
	f.Visit(func(one *flag.Flag) {
		kind, _ := flag.UnquoteUsage(one)
		if path := one.Value.String(); (kind == "DIR" || kind == "FILE") && remotePlace.MatchString(path) {
			err = f.mistake("--%s takes only a local path, and %q looks like a URL or another host's; if it is local, begin it with ./", one.Name, path)
		}
	})
	return err
}

// A decimal is a flag for a whole number. Left to itself, package flag reads 00012500 as octal.
type decimal struct{ flag.Value }

func makeDecimal(one *flag.Flag) {
	if getter, ok := one.Value.(flag.Getter); ok {
		switch getter.Get().(type) {
		case int, int64, uint, uint64:
			one.Value = decimal{one.Value}
		}
	}
}

func (d decimal) Set(text string) error {
	n, ok := new(big.Int).SetString(text, 10)
	if !ok {
		return errors.New("it must be a whole number, with no separators")
	}
	return d.Value.Set(n.String())
}

// parseName is for a command that takes one name among its flags.
func (f flags) parseName(args []string, what string, required ...string) (string, error) {
	operands, err := f.parseOperands(args, required...)
	if err != nil {
		return "", err
	}
	if len(operands) != 1 {
		return "", f.mistake("name one %s", what)
	}
	return operands[0], nil
}

func (f flags) given(name string) (given bool) {
	f.Visit(func(set *flag.Flag) { given = given || set.Name == name })
	return given
}

func (f flags) mistake(format string, args ...any) error {
	return usagef("%w (see intentledger %s --help)", fmt.Errorf(format, args...), f.Name())
}

func (f flags) printHelp() error {
	w := newTable()
	fmt.Fprintf(w, "%s\n\nFlags:\n", f.help)
	f.VisitAll(func(one *flag.Flag) {
		value, usage := flag.UnquoteUsage(one)
		if one.DefValue != "" && one.DefValue != "0" && one.DefValue != "false" {
			usage += " (default " + one.DefValue + ")"
		}
		fmt.Fprintf(w, "  --%s %s\t%s\n", one.Name, value, usage)
	})
	return w.Flush()
}

func newTable() *tabwriter.Writer {
	return tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
}

// A list is a flag of comma-separated values, which may be repeated.
type list []string

func (l *list) String() string { return strings.Join(*l, ",") }

func (l *list) Set(text string) error {
	for value := range strings.SplitSeq(text, ",") {
		if value = strings.TrimSpace(value); value != "" {
			*l = append(*l, value)
		}
	}
	return nil
}
