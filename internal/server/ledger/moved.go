package ledger

import "intentledger/internal/server/ledger/taskstore"

// Package tasks still calls these by their old names.

type Route = taskstore.Route

func RoutingHash(name string) uint64      { return taskstore.RoutingHash(name) }
func RouteOfHash(hash uint64) Route       { return taskstore.RouteOfHash(hash) }
func ChunkKey(task Key, at uint64) []byte { return taskstore.ChunkKey(task, at) }
