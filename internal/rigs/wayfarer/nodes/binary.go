package nodes

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
)

const program = "intentledger"

var errNoBinary = errors.New(`there is no intentledger beside this program or on PATH: in the checkout, run "go install ./cmd/..."`)

// FindBinary returns the intentledger beside this program, or else the one on PATH.
func FindBinary() (string, error) {
	self, err := os.Executable()
	if err != nil {
		return "", err
	}
	for _, name := range []string{filepath.Join(filepath.Dir(self), program), program} {
		if path, err := exec.LookPath(name); err == nil {
			return path, nil
		}
	}
	return "", errNoBinary
}

// BuildBinary builds intentledger in dir, from the checkout that the working folder is in.
func BuildBinary(ctx context.Context, dir string) (string, error) {
	path := filepath.Join(dir, program)
	if out, err := exec.CommandContext(ctx, "go", "build", "-buildvcs=false", "-o", path, "intentledger/cmd/intentledger").CombinedOutput(); err != nil {
		return "", fmt.Errorf("%w\nbuilding it from here failed: %w\n%s", errNoBinary, err, out)
	}
	return path, nil
}
