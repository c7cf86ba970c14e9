//go:build !race && !poison

package call

const poisons = false
