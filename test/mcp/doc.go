// Package mcp tests `intentledger mcp` as an agent meets it: real processes, a real cluster,
// and the providers' own records as the judge.
package mcp
