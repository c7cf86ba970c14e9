package format1

// MigrateState is Migrate for a simulated disk, which has no folder to mark.
var MigrateState = migrateState
