//go:build race || poison

package tasks

// poisons has freed buffers overwritten, so that a late reader shows.
const poisons = true
