// Package traces reads the spans of real nodes as a collector does.
package traces
