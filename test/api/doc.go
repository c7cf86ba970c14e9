// Package api tests a real cluster from outside: with JSON over HTTP, with grpc-go and
// through the command line.
package api
