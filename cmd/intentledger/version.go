package main

import (
	"context"
	"fmt"

	"intentledger/internal/common/release"
)

const versionHelp = `Usage: intentledger version

Prints this program's version, and the highest cluster level that it knows. For those of
running nodes, see intentledger status.`

func runVersion(_ context.Context, args []string) error {
	if err := newFlags("version", versionHelp).parse(args); err != nil {
		return err
	}
	fmt.Printf("intentledger %s, level %d\n", release.Version(), release.Level)
	return nil
}
