#include "tessera/tools/backup/stored_orders.h"

#include "tessera/base/codec.h"
#include "tessera/host/rocks/rocks_backend.h"
#include "tessera/host/storage/data_directory.h"
#include "tessera/host/storage/real_disk.h"
#include "tessera/tickets/inventory/reads.h"
#include "tessera/tickets/moves/custody.h"
#include "tessera/tickets/service/ticket_service.h"
#include "tessera/tools/backup/draft_folder.h"

namespace tessera::backup {
namespace {

// Reads one event directly, so that one which is frozen for a move answers too.
class EventReader final : private AnswerSink {
 public:
  EventReader(const tenants::Tenants& tenants, api::EventId event, state::Backend& backend)
      : tenants_(tenants), event_(*tenants.seats_of(event)), backend_(backend) {}

  template <class Result, class Command>
  Result read(const Command& command) {
    Bytes buffer;
    inventory::Read(event_, tenants_.cipher(), {{}, *this, buffer}).run(command);
    const std::optional<api::Result> result = decode<api::Result>(result_);
    // A page that begins with a damaged payload is refused. This throws what that read has found.
    if (!result) backend_.verify();
    return std::get<Result>(result.value_or(api::Result{}));
  }

 private:
  void answer(Stamp /*stamp*/, ByteView result) override { result_ = copy_of(result); }
  void defer(LateAnswer late) override { result_ = late().result; }

  const tenants::Tenants& tenants_;
  const inventory::Event& event_;
  state::Backend& backend_;
  Bytes result_;
};

void read_event(EventReader& reader, api::EventId event, const TakeOrders& take) {
  const auto packed = reader.read<api::PackedManifest>(api::ReadManifest{});
  std::optional<api::Manifest> manifest = api::unpack(packed.bytes);
  if (!manifest) throw std::runtime_error("the checkpoint has a damaged manifest");
  const api::SeatIndex index(std::move(*manifest), packed.past_prices);
  for (api::ExportOrders next{.with_payloads = true};;) {
    const auto page = reader.read<api::OrderPage>(next);
    if (page.orders.empty()) return;
    take(event, index, page);
    next.after = page.orders.back().id;
  }
}

}  // namespace

void read_stored_orders(const std::filesystem::path& folder, ByteView secret,
                        const std::filesystem::path& scratch, const TakeOrders& take) {
  storage::RealDisk disk(storage::RealDisk::Writes::kNone);
  auto identity = storage::read_identity(disk, folder);
  if (!identity) identity = storage::read_identity(disk, folder / "../..");
  if (!identity || state::count_states(storage::state_folder_of(folder)) == 0) {
    throw std::runtime_error(folder.string() + " holds no replica's state");
  }
  const auto lock = storage::take_lock(disk, folder);
  const std::filesystem::path name = scratch / "tessera-orders";
  DraftFolder::remove_abandoned(name);
  const DraftFolder copy(name);
  std::filesystem::copy(storage::state_folder_of(folder), copy.path(),
                        std::filesystem::copy_options::recursive);
  const std::shared_ptr<state::Backend> backend = state::open_rocks_backend(copy.path());
  service::TicketService service(backend, identity->owner.group, secret);
  const tenants::Tenants& tenants = service.custody().holdings().tenants;
  for (const api::EventId event : tenants.events()) {
    EventReader reader(tenants, event, *backend);
    read_event(reader, event, take);
  }
}

}  // namespace tessera::backup
