// Package backup tests backup, restore and import as an operator runs them, on real clusters.
package backup
