#include "tessera/host/server/testimony.h"

#include <spdlog/spdlog.h>

#include "tessera/host/rocks/rocks_backend.h"
#include "tessera/host/server/recover.h"
#include "tessera/host/server/side_by_side.h"

namespace tessera::server {

recovery::Testimony testimony_of(moves::Custody& custody) {
  recovery::Testimony testimony{.is_whole = custody.hears_of_all(),
                                .counts_groups = custody.counts_groups(),
                                .groups = custody.roster().count};
  for (const api::Loss& loss : custody.holdings().losses.all())
    testimony.losses.push_back({loss.group, loss.generation});
  return testimony;
}

std::optional<recovery::Testimony> testimony_of(const holding::HeldDirectory& directory,
                                                const Options& options) try {
  const recovery::Holding& files = directory.holding();
  if (!files.doubt.empty() || files.diverged || !files.log.has_entries() ||
      !files.log.members.votes(files.place, files.incarnation) ||
      state::count_states(directory.state_folder()) == 0) {
    return std::nullopt;
  }
  const auto backend =
      state::open_rocks_backend(directory.state_folder(), {.verified_first_bytes = 0});
  const std::optional<Bytes> meta = backend->meta();
  // Only a checkpoint would write to the files.
  service::TicketService service(backend, options.group, options.keys.service_secret(),
                                 side_by_side);
  recovery::replay(service, meta ? meta_or_rejoin(*meta) : CheckpointMeta{}, directory.tail(),
                   directory.tail(),
                   {.last = files.log.last, .last_chain = files.log.history.chain});
  return testimony_of(service.custody());
} catch (const std::exception& error) {
  spdlog::warn("it cannot be a witness in another group's recovery: {}", error.what());
  return std::nullopt;
}

}  // namespace tessera::server
