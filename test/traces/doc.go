// Package traces reads the spans of real nodes as a collector does. See docs/tracing.md.
package traces
