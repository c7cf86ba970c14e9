package transport

import "errors"

// Windows builds the program for its client commands. No node runs there.

func setStuckTimeout(int) error { return errors.ErrUnsupported }
