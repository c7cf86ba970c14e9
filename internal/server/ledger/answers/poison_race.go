//go:build race

package answers

// poisons says that Recycle spoils a result, and does not reuse it.
const poisons = true
