// Package upgrade rolls a made-up next release through a loaded cluster of this one. It has only tests.
package upgrade
