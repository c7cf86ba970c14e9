// Package gateway tests intentledger gateway as a program, between plain HTTP clients and mock APIs, on real clusters.
package gateway
