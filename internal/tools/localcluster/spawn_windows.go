package localcluster

import (
	"errors"
	"os"
	"os/exec"
)

// No node starts here, so none is ever paused.
var pauseSignal, resumeSignal os.Signal

func spawn(*exec.Cmd, []int) error { return errors.New("nodes need Linux or macOS") }

func awaitStop(int) error { return nil }
