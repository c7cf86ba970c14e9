package ledger

import "strings"

// Clone returns a key that keeps no task or request in memory.
func (k Key) Clone() Key {
	return Key{Namespace: strings.Clone(k.Namespace), Name: strings.Clone(k.Name)}
}
