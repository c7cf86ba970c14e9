//go:build !race

package answers

const poisons = false
