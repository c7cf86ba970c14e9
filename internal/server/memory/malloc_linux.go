package memory

// With cgo, the store's cache lies in C's heap. By default glibc gives each thread an arena, which can reuse only its own
// freed blocks. Any thread may read the store, so a cache that turns over would come to be held several times.
// Threads choose their arenas before main runs. journal/large-store.md has the measurements.

/*
#include <malloc.h>

__attribute__((constructor)) static void use_one_arena(void) {
#ifdef M_ARENA_MAX
	mallopt(M_ARENA_MAX, 1);
#endif
}
*/
import "C"
