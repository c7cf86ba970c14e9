// Package proxies tests the ledger with other people's programs: nginx, grpcurl and the official
// MCP conformance suite. Its tests have the build tag "proxies". Run them with .ci/proxies, which
// installs those programs.
package proxies
