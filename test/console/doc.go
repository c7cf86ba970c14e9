// Package console tests what operators see of real clusters: the metrics, and with the build tag
// "browser" the web console, in Chromium. .ci/console installs what that needs.
package console
