// Whether a spare's leader marks the gap since the backup, however it came by its state.
#include "replication/protocol/bench_top.h"
#include "tessera/host/server/threaded_machine.h"
#include "tessera/replication/replica/applier.h"
#include "tessera/tickets/inventory/tables.h"
#include "tessera/tickets/state/memory_backend.h"
#include "tessera/tickets/state/store.h"
#include "tickets/service/requests.h"
#include "tickets/state/helpers.h"

namespace tessera::server {
namespace {

class FirstGap : public BenchTop {
 protected:
  using Disk = std::shared_ptr<state::Backend>;
  static constexpr UnixMs kBackedUpAt = 1'900'000'000'000;
  static constexpr UnixMs kStartedAt = kBackedUpAt + 60'000;

  static std::unique_ptr<service::TicketService> service_on(const Disk& disk) {
    return std::make_unique<service::TicketService>(disk, 0, bytes_of("secret"));
  }
  static CheckpointMeta backup() {
    return {Index{1}, Term{1}, kBackedUpAt, founding_membership(5)};
  }

  // 0.2.0 changed only the group's record, and leapt no event.
  static void note_restore_alone(const Disk& disk) {
    const Disk blank = std::make_shared<state::MemoryBackend>();
    const auto service = service_on(blank);
    service->begin_entry({.index = Index{1}, .time = kBackedUpAt, .format = 3});
    service->note_restore(kStartedAt, 0);
    service->freeze(encode_meta(backup()))();
    const state::Key key = state::Key::global(inventory::kGroupTable);
    state::Store store(disk);
    store.put(key, state::Store(blank).view()->get(key).value_or(Bytes()));
    store.freeze(encode_meta(backup()), [](state::Batch& /*batch*/) {})();
  }

  // It has an event with a live hold.
  static Disk restored(bool by_0_2_0) {
    constexpr api::EventId kGala = api::event_id(1, 0);
    const service::Call create(kGala, {{1, 1}, 1},
                               api::CreateEvent{api::pack(api::grid_manifest(1, 1, 9))});
    const service::Call hold(kGala, {{2, 2}, 1}, api::HoldSeats{.buyer = 1, .seats = {{0, 1}}});
    Disk disk = std::make_shared<state::MemoryBackend>();
    const auto service = service_on(disk);
    state::LastAnswer created;
    state::LastAnswer held;
    service->begin_entry({.index = Index{1}, .time = kBackedUpAt, .format = 3});
    service->write(create.request(), {position_of(Index{1}, 0), kBackedUpAt}, created);
    service->write(hold.request(), {position_of(Index{1}, 1), kBackedUpAt}, held);
    if (!by_0_2_0) service->note_restore(kStartedAt, kGala);
    service->freeze(encode_meta(backup()))();
    if (by_0_2_0) note_restore_alone(disk);
    return disk;
  }

  // Starts on `disk`, installs the state of `peer` if there is one, and then leads.
  bool marks_it(const Disk& disk, const CheckpointMeta& start, const Disk& peer = nullptr) {
    net::Mailbox home;
    ThreadedMachine machine(disk, {service_on(disk), start.index}, home);
    log.restart(start, false);
    replies::Keeping keeping(context, roster, repair, log, *this);
    replies::Relay relay(context, roster, post, pool, {});
    replies::Courier courier(context, post, relay, machine, {});
    replies::Duty duty(context, roster, keeping, relay, courier);
    replica::Agreement agreement(context, roster, log);
    transfers::Spill spill(context, roster, log, nullptr);
    replica::Applier applier(context, roster, post, log, keeping, duty, agreement, *this, machine,
                             machine, spill, start);
    if (peer) {
      const auto frozen = peer->export_newest();
      for (const SnapshotFile& file : frozen->snapshot().files)
        disk->stage(file.name, 0, frozen->read(file.name, 0, file.size));
      std::optional<bool> whole;
      applier.install(frozen->snapshot(), backup(), [&](bool intact) { whole = intact; });
      for (std::array inputs{pollfd{home.fd(), POLLIN}}; !whole.has_value(); home.run_tasks())
        home.wait(inputs, kNever);
      EXPECT_EQ(whole, true);
    }
    context.term = Term{2};
    context.wall_clock = kStartedAt;
    for (ReplicaId id = 0; id < 5; ++id) hear(id, {.clock = kStartedAt});
    consensus::Parts parts{context, roster, post, log, [](const auto&) {}};
    const consensus::Leader leader(parts, {}, {});
    EXPECT_EQ(log.last_time(), kStartedAt);
    return log.at(Index{2})->stepped();
  }

  Disk empty = std::make_shared<state::MemoryBackend>();
};

TEST_F(FirstGap, IsUnmarkedAfterAStartInAnOlderReleasesSpare) {
  EXPECT_FALSE(marks_it(restored(/*by_0_2_0=*/true), backup()));
}

TEST_F(FirstGap, IsUnmarkedAfterASnapshotOfAnOlderReleasesSpare) {
  EXPECT_FALSE(marks_it(empty, founding(), restored(/*by_0_2_0=*/true)));
}

TEST_F(FirstGap, IsMarkedAfterASnapshotOfThisReleasesSpare) {
  EXPECT_TRUE(marks_it(empty, founding(), restored(/*by_0_2_0=*/false)));
}

}  // namespace
}  // namespace tessera::server
