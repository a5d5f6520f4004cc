#include "tessera/host/server/founding_state.h"

#include <spdlog/spdlog.h>

#include "tessera/host/admin/download.h"
#include "tessera/host/rocks/rocks_backend.h"
#include "tessera/host/server/checkpoint_record.h"
#include "tessera/host/server/recover.h"
#include "tessera/host/server/side_by_side.h"
#include "tessera/host/storage/real_disk.h"
#include "tessera/tickets/moves/custody.h"

namespace tessera::server {
namespace {

// Opening may wait for a compaction, or encode a long log.
constexpr Duration kOpenPatience = 10s;

void check_wanted(const std::stop_token& stop) {
  if (stop.stop_requested()) throw std::runtime_error("it was called off");
}

// What another holder has frozen for this one.
struct Remote {
  Remote(const Options& options, const config::Keys& keys, const std::string& name,
         const admin::OpenBackup& request)
      : client(options.cluster, keys),
        target{options.group, kNoReplica},
        download(client, target,
                 value_of(client.call_named<admin::OpenedBackup>({{target, request, name}},
                                                                 kOpenPatience)[0]),
                 name),
        snapshot(download.read_listing()) {}

  admin::Client client;
  admin::Target target;
  admin::Download download;
  Snapshot snapshot;
};

// Every byte was checked as it was read from its source.
void install_staged(state::Backend& backend, const Snapshot& snapshot) {
  backend.trust_staged(true);
  if (!backend.install(snapshot)) throw std::runtime_error("the state is damaged");
}

void copy_state(const storage::Path& from, state::Backend& to, const std::stop_token& stop) {
  if (state::count_states(from) == 0) return;
  const auto source = state::open_rocks_backend(from, {.verified_first_bytes = 0});
  const std::shared_ptr<const state::Export> frozen = source->export_newest();
  if (frozen->snapshot().meta.empty()) return;
  for (const SnapshotFile& file : frozen->snapshot().files) {
    for (uint64_t offset = 0; offset < file.size; offset += kMiB) {
      check_wanted(stop);
      to.stage(file.name, offset,
               frozen->read(file.name, offset, std::min(kMiB, file.size - offset)));
    }
  }
  install_staged(to, frozen->snapshot());
}

recovery::Tail fetch_log(Remote remote, const std::stop_token& stop) {
  Bytes bytes;
  remote.download.read(0, 0, remote.snapshot.files.at(0).size, [&](uint64_t, ByteView piece) {
    check_wanted(stop);
    append(bytes, piece);
  });
  std::optional<recovery::Tail> tail = decode<recovery::Tail>(bytes);
  if (!tail) throw std::runtime_error("the best log is malformed");
  return std::move(*tail);
}

}  // namespace

FoundingState::FoundingState(const Options& options, const holding::HeldDirectory& directory,
                             net::Mailbox& home)
    : options_(options),
      directory_(directory),
      home_(home),
      state_(state_files(), {}, kMaxReplicas),
      log_(log_files(), {}, kMaxReplicas),
      worker_("founding", home) {}

void FoundingState::close() {
  called_off_.request_stop();
  worker_.stop();
  worker_.join();
  keep(nullptr);
}

void FoundingState::keep(std::shared_ptr<state::Backend> backend) {
  const std::lock_guard lock(mutex_);
  offers_.clear();
  backend_ = std::move(backend);
}

void FoundingState::run(Job job, Done done) {
  std::exchange(called_off_, {}).request_stop();
  worker_.post([this, job = std::move(job), done = std::move(done),
                stop = called_off_.get_token()]() mutable {
    recovery::HolderPorts::Made made;
    const storage::Path folder = directory_.founding_folder();
    try {
      keep(nullptr);
      std::filesystem::remove_all(folder);
      auto backend = state::open_rocks_backend(folder, {.of_a_replica = true});
      job(backend, stop);
      const Bytes meta = backend->meta().value_or(Bytes());
      made.meta = meta_or_rejoin(meta);
      record_checkpoint(folder, meta);
      storage::RealDisk().sync_folder(folder.parent_path());
      keep(std::move(backend));
    } catch (const std::exception& error) {
      spdlog::warn("it could not make the next generation's state: {}", error.what());
      made = {.failure = error.what()};
    }
    home_.post([done = std::move(done), made = std::move(made)] { done(made); });
  });
}

void FoundingState::build(const recovery::Build& build, const config::Keys& keys, Done done) {
  spdlog::info("building the next generation's state, up to index {}", number(build.last));
  run([this, build, keys](const auto& backend,
                          const auto& stop) { build_on(backend, build, keys, stop); },
      std::move(done));
}

void FoundingState::build_on(const std::shared_ptr<state::Backend>& backend,
                             const recovery::Build& build, const config::Keys& keys,
                             const std::stop_token& stop) const {
  std::optional<recovery::Tail> fetched;
  if (!build.log_from.empty()) {
    fetched = fetch_log({options_, keys, build.log_from, {.log = true}}, stop);
  }
  copy_state(directory_.state_folder(), *backend, stop);
  const std::optional<Bytes> meta = backend->meta();
  service::TicketService service(backend, options_.group, keys.service_secret(), side_by_side);
  const CheckpointMeta end =
      recovery::replay(service, meta ? meta_or_rejoin(*meta) : CheckpointMeta{}, directory_.tail(),
                       fetched ? *fetched : directory_.tail(), build);
  if (build.lossy) {
    service.note_loss(build.lineage.generation, end.index, net::wall_clock(), build.groups);
    for (const auto [group, generation] : build.losses)
      service.custody().holdings().losses.add({group, generation});
  }
  service.freeze(encode_meta(recovery::founding_meta(end, build)))();
}

void FoundingState::fetch(const recovery::Fetch& fetch, const config::Keys& keys, Done done) {
  spdlog::info("fetching the next generation's state from {}", fetch.from);
  const auto job = [this, fetch, keys](const auto& backend, const std::stop_token& stop) {
    Remote remote(options_, keys, fetch.from, {});
    for (uint32_t number = 0; number < remote.snapshot.files.size(); ++number) {
      const SnapshotFile& file = remote.snapshot.files[number];
      remote.download.read(number, 0, file.size, [&](uint64_t offset, ByteView bytes) {
        check_wanted(stop);
        backend->stage(file.name, offset, bytes);
      });
    }
    install_staged(*backend, remote.snapshot);
  };
  run(job, std::move(done));
}

// Each has a thread, so that neither the holder nor another copy waits for its reads of the disk.
struct FoundingState::Offer {
  Offer(std::shared_ptr<const state::Export> frozen, net::Mailbox& home)
      : files(std::move(frozen)), reader("offer", home) {}

  std::shared_ptr<const state::Export> files;
  Worker reader;
};

BackupSource::Files FoundingState::state_files() {
  const auto open = [this](uint64_t id, const std::function<void(Snapshot)>& opened) {
    const std::lock_guard lock(mutex_);
    if (!backend_) return opened({});
    offers_[id] = std::make_shared<Offer>(backend_->export_newest(), home_);
    opened(offers_[id]->files->snapshot());
  };
  const auto read = [this](uint64_t id, const std::string& file, uint64_t offset, uint32_t size,
                           const std::function<void(Bytes)>& done) {
    const std::lock_guard lock(mutex_);
    const auto found = offers_.find(id);
    if (found == offers_.end()) return done({});
    found->second->reader.post([=, this, files = found->second->files] {
      Bytes bytes;
      try {
        bytes = files->read(file, offset, size);
      } catch (const state::Damaged& damage) {
        spdlog::warn("the next generation's state is damaged: {}", damage.what());
      }
      home_.post([done, bytes = std::move(bytes)]() mutable { done(std::move(bytes)); });
    });
  };
  const auto close = [this](uint64_t id) {
    const std::lock_guard lock(mutex_);
    offers_.erase(id);
  };
  return {open, read, close};
}

BackupSource::Files FoundingState::log_files() {
  return {.open =
              [this](uint64_t /*id*/, const std::function<void(Snapshot)>& opened) {
                if (encoded_log_.empty()) encoded_log_ = encode(directory_.tail());
                opened({.files = {{"log", encoded_log_.size()}}});
              },
          .read =
              [this](uint64_t /*id*/, const std::string& /*file*/, uint64_t offset, uint32_t size,
                     const std::function<void(Bytes)>& done) {
                done(copy_of(ByteView(encoded_log_).subspan(offset, size)));
              },
          .close = [](uint64_t /*id*/) {}};
}

void FoundingState::close_idle(Instant now) {
  state_.close_idle(now);
  log_.close_idle(now);
}

}  // namespace tessera::server
