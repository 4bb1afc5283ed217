// Converts an archive's store to kStoreFormat. See journal/store-migration.md.
//
// To change the format, increase kStoreFormat and add a step to kMigrationSteps in archive_migration.cpp. No
// progress is recorded: every gateway runs every step before it uses the store, and again after a restore. So
// a step must
// - find its own work, with a few requests if there is none;
// - create each new record, under a key that depends only on the old record, before it removes the old one;
// - do no harm if it pauses while another gateway finishes it and serves requests;
// - change only records, because `archive copy` runs it on a MigratedView.
#pragma once

#include "archive/object_store/object_store.h"

namespace obt {

// First makes earlier releases refuse the store. Blocks and throws Error: kUnavailable if a later release has
// converted the store. A failed call may be repeated.
void migrate_archive(ObjectStore& store);

}  // namespace obt
