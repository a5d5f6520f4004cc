// The parts of a data directory, for those in this module that open or read one.
#pragma once

#include "tessera/host/storage/data_directory.h"

namespace tessera::storage {

constexpr const char* kSegments = "segments";
constexpr const char* kState = "state";
constexpr const char* kSetAside = "set-aside";
constexpr const char* kDiverged = "diverged";
constexpr const char* kLack = "lack";      // Beside files that were shown to be short.
constexpr const char* kDoomed = "doomed";  // In kSetAside, while it is being deleted.

// These three throw Refusal. The first makes the folders plain.
DirectoryOptions checked(DirectoryOptions options);
std::unique_ptr<Lock> lock_mark(Disk& disk, const DirectoryOptions& options);  // Null if missing.
void check_owner(const Identity& identity, const DirectoryOptions& options);

// The file that a start takes for its mark. It need not exist.
Path mark_in_use(Disk& disk, const DirectoryOptions& options);
bool has_files(Disk& disk, const Path& folder);
// The text in a file such as kDiverged. The file counts even if it is damaged.
std::optional<std::string> read_reason(Disk& disk, const Path& file, Magic magic);

// The folders in kSetAside. Each is named INCARNATION-before-SUCCESSOR, or only before-SUCCESSOR if
// its identity was lost.
std::vector<Path> aside_folders(Disk& disk, const Path& folder);
std::optional<Incarnation> owner_of_aside(const Path& aside);
std::optional<Incarnation> successor_of_aside(const Path& aside);

Incarnation draw_incarnation(const DirectoryOptions& options);
// Replaces the directory's `identity` by `next`, which is in Stage::kClearing or kFounding. Then it
// moves the log and the state to a new folder there.
void set_aside(Disk& disk, const Path& folder, const Identity& identity, const Identity& next);
// In Stage::kFounding: leaves the recovery's state in place, and nothing else.
void finish_founding(Disk& disk, const Path& folder, const Identity& identity);
// In Stage::kClearing, whatever is in place belongs in the folder that is named for the directory's
// incarnation as its successor. This puts it there.
void finish_clearing(Disk& disk, const Path& folder, Incarnation successor);
// Takes kSetAside along if that leaves it empty.
void remove_aside(Disk& disk, const Path& aside);

}  // namespace tessera::storage
