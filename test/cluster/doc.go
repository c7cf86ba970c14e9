// Package cluster tests what real node processes do when they are killed, restarted, added
// and removed.
package cluster
