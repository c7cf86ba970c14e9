// Package upgrade rolls this release through a loaded cluster of the last, and a made-up next release
// through one of this. It has only tests.
package upgrade
