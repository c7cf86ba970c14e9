//go:build race || poison

package call

// poisons has a request's bytes overwritten as soon as it is reset, so that a late reader shows.
const poisons = true
