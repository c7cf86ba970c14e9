package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"intentledger/internal/common/certs"
	"intentledger/internal/tools/backup"
)

// addSignedBy returns a function for the file of the authority that must have signed a backup. That is empty without TLS.
func addSignedBy(f flags, node *clientFlags) func(*backup.Folder) string {
	other := f.String("signed-by", "", "`FILE` of an earlier authority, under which the backup may have been signed in place of --ca")
	return func(folder *backup.Folder) string {
		if own := node.caFile(); own != "" && (*other == "" || !errors.Is(folder.Verify(own), certs.ErrOtherAuthority)) {
			return own // A backup signs its folder anew, under this one.
		}
		return *other
	}
}

func startSigning(ctx context.Context, folder *backup.Folder, o backup.Options, caFile string) error {
	if caFile == "" {
		return nil
	}
	err := folder.StartSigning(ctx, o, caFile)
	if errors.Is(err, backup.ErrUnsigned) {
		fmt.Fprintln(os.Stderr, "Warning: this backup is not signed, so a restore will need --unsigned. For a signed one, back up to a new folder.")
		return nil
	}
	return adviseOnSignature(err)
}

func checkSignature(folder *backup.Folder, caFile string) error {
	if caFile == "" {
		if folder.Manifest().Signature != nil {
			fmt.Fprintln(os.Stderr, "Warning: the backup's signature was not checked. That needs --ca.")
		}
		return nil
	}
	return adviseOnSignature(folder.Verify(caFile))
}

func adviseOnSignature(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, backup.ErrUnsigned):
		return fmt.Errorf("the backup: %w. If it is from a salvage, a keyless cluster or a release before 0.7.0, and nobody else could write to it, give --unsigned", err)
	case errors.Is(err, certs.ErrOtherAuthority):
		return fmt.Errorf("the backup: %w. If the cluster has new certificates, give the old ca.crt as --signed-by", err)
	case errors.Is(err, certs.ErrRevoked):
		return fmt.Errorf("the backup: %w. Back up to a new folder. If that certificate's holder could not write to this one, it can be restored with --unsigned", err)
	}
	return fmt.Errorf("the backup: %w", err)
}
