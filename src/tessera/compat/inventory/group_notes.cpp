// How group 0 hears of the groups that began before format 4.
#include "tessera/tickets/inventory/catalogue.h"

namespace tessera::inventory {

api::Status Catalogue::run(const api::NoteGroups& command) {
  if (command.from >= command.count) return api::Status::kInvalid;
  const std::optional<Closure> closure = closure_of(command.from);
  // Had it closed since that read, its bequest would have proved the closure.
  if (command.open && closure == Closure::kUnproven) reopen(command.from);
  // For one that was written off, this records that it has come back.
  note_begun(command.from);
  note_count(command.count);
  return closure == Closure::kWrittenOff ? api::Status::kGroupClosed : api::Status::kOk;
}

}  // namespace tessera::inventory
