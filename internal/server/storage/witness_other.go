//go:build !linux

package storage

// mapWitness returns nil: only Linux has a tmpfs in a known place.
func mapWitness(string) (*Witness, func() error, error) { return nil, nil, nil }

// ForgetWitness does nothing, as there is no witness on this system.
func ForgetWitness(string) error { return nil }

func (*Log) takeOverWitness(string) {}
