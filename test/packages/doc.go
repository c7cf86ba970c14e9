// Package packages installs what deploy/release has built in dist/, as docs/installing.md says to. See .ci/packages.
package packages
