//go:build !race && !poison

package tasks

const poisons = false
