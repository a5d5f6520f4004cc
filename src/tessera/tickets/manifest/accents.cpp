#include "tessera/tickets/manifest/accents.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/core.h>

#include <algorithm>
#include <array>

#include "tessera/tickets/compare/likeness.h"
#include "tessera/tickets/manifest/garbling.h"
#include "tessera/tickets/manifest/paths.h"
#include "tessera/tickets/manifest/text.h"

namespace tessera::manifest {
namespace {

// Equal for labels in one section or row that are alike but for their accents.
std::string key_of(Path path) {
  return scope_of(path) + compare::likeness_without_accents(label_of(path));
}

bool has_lone_accent(std::string_view label) {
  return can_be_garbled(label) &&
         compare::likeness(label) != compare::likeness_without_accents(label);
}

struct Loss {
  std::string_view accented;
  std::string_view bare;
  std::string_view section;  // Empty for an area.
};

// The labels that `whole` has only with an accent, and `spoilt` only without.
std::map<std::string, Loss> losses(const api::Manifest& whole, const api::Manifest& spoilt) {
  std::map<std::string, Loss> found;
  for_each_label(whole, [&](Path path) {
    if (!has_lone_accent(label_of(path))) return;
    found.try_emplace(key_of(path), Loss{label_of(path), {}, path.size() > 1 ? *path.begin() : ""});
  });
  for_each_label(whole, [&](Path path) {
    if (!found.empty() && !has_lone_accent(label_of(path))) found.erase(key_of(path));
  });
  for_each_label(spoilt, [&](Path path) {
    const auto loss = found.empty() ? found.end() : found.find(key_of(path));
    if (loss == found.end()) return;
    if (label_of(path) == loss->second.accented) {
      found.erase(loss);
    } else if (!has_lone_accent(label_of(path))) {
      loss->second.bare = label_of(path);
    }
  });
  std::erase_if(found, [](const auto& loss) { return loss.second.bare.empty(); });
  return found;
}

bool share_a_place(const api::Manifest& one, const api::Manifest& other) {
  using Seat = std::array<std::string_view, 3>;
  const auto seat_at = [](Path path) {
    return Seat{path.begin()[0], path.begin()[1], path.begin()[2]};
  };
  absl::flat_hash_set<Seat> seats;
  for_each_label(one, [&](Path path) {
    if (path.size() == 3) seats.insert(seat_at(path));
  });
  bool shared = std::ranges::any_of(one.pools, [&](const api::Pool& pool) {
    return std::ranges::count(other.pools, pool.name, &api::Pool::name) > 0;
  });
  for_each_label(other,
                 [&](Path path) { shared |= path.size() == 3 && seats.contains(seat_at(path)); });
  return shared;
}

}  // namespace

void review_accents(const api::Manifest& event, Import& import) {
  const auto note = [&](std::string_view section, std::string_view added,
                        std::string_view present) {
    if (import.problems.size() >= kMaxProblems) return;
    import.problems.push_back(
        {0, fmt::format("{0}{1} could be the event's {2}, if one was saved without its accent; "
                        "write that name, or if this is another, list {2} in the file too",
                        section.empty() ? "" : fmt::format("in section {}, ", quoted(section)),
                        quoted(added), quoted(present))});
  };
  for (const auto& [key, loss] : losses(event, import.manifest))
    note(loss.section, loss.bare, loss.accented);
  // The event may be the one that lost it. A file of new places alone has no reason to list row N
  // beside its row Ñ, but one of the whole venue has.
  const std::map<std::string, Loss> of_event = losses(import.manifest, event);
  if (of_event.empty() || !share_a_place(event, import.manifest)) return;
  for (const auto& [key, loss] : of_event) note(loss.section, loss.accented, loss.bare);
}

}  // namespace tessera::manifest
