// Package ready lets the SDK recognize the ready checks of package checks, which reach it as plain
// functions. Without that, every user would have to state the provider's kind to be safe.
//
// A function is known by its code pointer. That is the same for all values of one method, so each
// ready check is a method value. TestReadyChecksGiveTheKind fails if a compiler changes this.
package ready

import "reflect"

// Kind is what the SDK must know of a provider when it claims there.
type Kind int

// The kinds, from the least that is known to the most that is guarded against.
const (
	// Other providers may take a call without its token, as far as anyone has said.
	Other Kind = iota
	// Fencing ones need the token, and their check never sends the call.
	Fencing
	// Repeating ones need the token, and their check may send the call.
	Repeating
)

// kinds has every ready check. It is written only while packages are initialized.
var kinds = map[uintptr]Kind{}

// Register records a ready check, and the kind of its providers.
func Register(check any, kind Kind) { kinds[reflect.ValueOf(check).Pointer()] = kind }

// Is reports whether check is a value of a method that was registered.
func Is(check any) bool {
	_, registered := kinds[reflect.ValueOf(check).Pointer()]
	return registered
}

// KindOf is Other for a check that is not a ready one.
func KindOf(check any) Kind { return kinds[reflect.ValueOf(check).Pointer()] }

// Opaque is the check of a provider that cannot be asked, once its package has been initialized.
var Opaque any

// IsOpaque reports whether check is that function.
func IsOpaque(check any) bool {
	return Opaque != nil && reflect.ValueOf(check).Pointer() == reflect.ValueOf(Opaque).Pointer()
}
