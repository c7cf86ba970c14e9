// Package conformance runs one set of scenarios through any SDK, against a real cluster.
// README.md has the drivers' protocol and the scenarios' language.
package conformance
