#pragma once

#include <rocksdb/db.h>

#include "tessera/host/rocks/first_failure.h"
#include "tessera/host/rocks/janitor.h"
#include "tessera/tickets/state/store.h"

namespace tessera::state {

// Global: event -> nothing, for each event that has been dropped. Formats 1 and 2 kept no such
// list, but never used a dropped event again.
constexpr Table kDroppedTable = 254;

// What the database and its volumes hold now. `damage` keeps what its readers report.
std::shared_ptr<const View> view_of(std::shared_ptr<rocksdb::DB> db, Janitor::Pin volumes,
                                    std::shared_ptr<FirstFailure> damage);

// RocksDB counts every comparison for each thread, until that thread tells it not to.
void count_nothing();

}  // namespace tessera::state
