#include "sim/cluster/backups.h"

#include "sim/harness/violation.h"
#include "tessera/tickets/inventory/catalogue.h"
#include "tessera/tickets/moves/settlement.h"
#include "tessera/tickets/service/ticket_service.h"

namespace tessera::sim {
namespace {

using Services = std::map<GroupId, service::TicketService>;
using Copies = std::map<GroupId, std::shared_ptr<state::MemoryBackend>>;

Services open_all(const Copies& copies) {
  Services services;
  for (const auto& [group, copy] : copies) {
    services.try_emplace(group, copy, group, bytes_of(Tickets::kSecret));
  }
  return services;
}

void settle_all(const Copies& copies, const std::vector<GroupId>& groups) {
  Services services = open_all(copies);
  std::vector<moves::Stake> stakes;
  std::vector<GroupId> open;
  for (auto& [group, service] : services) {
    if (!service.custody().holdings().standing.closed()) open.push_back(group);
    std::ranges::copy(moves::stakes_of(service.custody().holdings()), std::back_inserter(stakes));
  }
  try {
    const std::vector<moves::Ruling> rulings = moves::rule(std::move(stakes), groups);
    for (auto& [group, service] : services) {
      moves::settle(service.custody().holdings(), rulings);
      if (group == api::kHeir) moves::enrol(service.custody().holdings(), open);
      service.custody().note_restore();
      service.freeze(copies.at(group)->meta().value_or(Bytes()))();
    }
  } catch (const std::runtime_error& error) {
    throw Violation(fmt::format("backup: {}", error.what()));
  }
}

// Where a caller that knows nothing ends up.
GroupId follow_trail(Services& services, api::EventId event) {
  GroupId group = api::group_of(event);
  for (size_t hop = 0; hop <= services.size(); ++hop) {
    if (!services.contains(group)) group = api::kHeir;
    const moves::Custody& custody = services.at(group).custody();
    if (Stamp stamp; custody.serves(event, stamp)) break;
    group = custody.whereabouts(event).group;
  }
  return group;
}

// Each package has all its parts, and each part its package.
void require_whole_packages(const tenants::Tenant& series) {
  const inventory::EventState& own = series.show(series.id()).seats()->state();
  std::set<std::tuple<api::DateNumber, inventory::HoldNumber, api::OrderId>> listed;
  for (inventory::HoldNumber hold = 1; hold <= own.holds().issued(); ++hold) {
    if (own.package_of(hold) == nullptr) continue;
    for (const auto& part : own.package_of(hold)->parts)
      listed.emplace(part.date, part.hold, part.order);
  }
  decltype(listed) found;
  for (const inventory::Event* date : series.events()) {
    const inventory::EventState& state = date->state();
    state.holds().for_each([&](const inventory::Hold& hold) {
      if (state.bond_of(hold.number) == inventory::Bond::kPart)
        found.emplace(api::date_of(date->id()), hold.number, 0);
    });
    for (inventory::OrderNumber order = 1; order <= state.orders().count(); ++order) {
      if (state.lineage_of(order).package != 0)
        found.emplace(api::date_of(date->id()), state.orders()[order].hold, date->id_of(order));
    }
  }
  require(listed == found, "backup: series {} has half a package", series.id());
}

struct LastAnswer final : AnswerSink {
  void answer(Stamp stamp, ByteView result) override { last = {stamp, copy_of(result)}; }
  void defer(LateAnswer late) override { last = late(); }
  Answer last;
};

bool answers_as_before(service::TicketService& service, const Attempt& attempt) {
  const Operation& operation = *attempt.operation;
  LastAnswer sink;
  service.write({.kind = operation.kind,
                 .from_operator = operation.needs_operator,
                 .scope = operation.scope,
                 .id = operation.id,
                 .command = operation.command,
                 .payload_size = static_cast<uint32_t>(operation.payload.size()),
                 .payload_digest = operation.payload_digest,
                 .payload = operation.payload},
                {}, sink);
  return sink.last.stamp == attempt.stamp && sink.last.result == attempt.result;
}

template <class T>
std::optional<T> read_from(service::TicketService& service, api::EventId event,
                           const api::Command& command) {
  LastAnswer sink;
  service.read({.from_operator = true, .scope = event, .command = encode(command)}, {}, sink);
  const api::Result result = decode<api::Result>(sink.last.result).value();
  return std::holds_alternative<T>(result) ? std::optional(std::get<T>(result)) : std::nullopt;
}

// Whether a waiting list still has the entry, the draw or the offers that the answer showed.
bool list_is_as_shown(service::TicketService& service, const Attempt& attempt) {
  const api::EventId event = attempt.operation->scope;
  const api::Result shown = decode<api::Result>(attempt.result).value();
  if (const auto* entry = std::get_if<api::ListEntry>(&shown))
    return read_from<api::ListEntry>(service, event, api::ReadListEntry{entry->buyer}).has_value();
  if (const auto* info = std::get_if<api::ListInfo>(&shown)) {
    const auto now = read_from<api::ListInfo>(service, event, api::ReadList{});
    return now && now->commitment == info->commitment && now->entries >= info->entries &&
           now->offers >= info->offers && (!info->secret || now->secret == info->secret);
  }
  const auto* page = std::get_if<api::OfferPage>(&shown);
  if (page == nullptr || page->offers.empty()) return true;
  auto read = std::get<api::ReadOffers>(decode<api::Command>(attempt.operation->command).value());
  read.limit = page->offers.size();
  const auto now = read_from<api::OfferPage>(service, event, read);
  const auto identity = [](const api::Offer& offer) {
    return std::tuple(offer.hold_number, offer.hold, offer.buyer);
  };
  return now && std::ranges::equal(now->offers, page->offers, {}, identity, identity);
}

}  // namespace

struct Backups::Backup {
  uint64_t name = 0;
  Instant began;
  std::vector<api::EventId> events;
  std::vector<GroupId> groups;
  Copies copies;
};

void Backups::start() {
  cluster_.scheduler().trace(1, "a backup begins");
  ++under_way_;
  const auto backup = std::make_shared<Backup>(
      Backup{cluster_.random().next(), cluster_.now(), audience_.events(), cluster_.running()});
  std::erase_if(backup->groups, [this](GroupId id) { return cluster_.group(id).written_off; });
  tell_all(backup, api::KeepForBackup{backup->name, 60'000},
           [this, backup](bool /*lapsed*/) { copy_next(backup); });
}

void Backups::tell_all(const Ptr& backup, const api::Command& command,
                       const std::function<void(bool)>& then) {
  const auto left = std::make_shared<size_t>(backup->groups.size());
  const auto lapsed = std::make_shared<bool>();
  for (const GroupId group : backup->groups) {
    chief_.insist(api::group_scope(group), command,
                  [left, lapsed, then](const std::optional<api::Result>& result, Stamp) {
                    *lapsed |= result == api::Result{api::Status::kExpired};
                    if (--*left == 0) then(*lapsed);
                  });
  }
}

void Backups::copy_next(const Ptr& backup) {
  if (backup->copies.size() == backup->groups.size()) {
    const bool in_doubt = may_lapse_;
    if (!in_doubt) restore(*backup);
    return tell_all(backup, api::RenewForBackup{backup->name, 0},
                    [this, backup, in_doubt](bool lapsed) {
                      if (in_doubt && !lapsed) restore(*backup);
                      --under_way_;
                    });
  }
  const GroupId group = backup->groups.rbegin()[std::ssize(backup->copies)];
  cluster_.scheduler().after(cluster_.random().skewed(0us, 600ms), [this, backup, group] {
    chief_.insist(api::group_scope(group), api::Locate{},
                  [this, backup, group](const std::optional<api::Result>&, Stamp stamp) {
                    copy(backup, group, Index{stamp.position >> 16});
                  });
  });
}

void Backups::copy(const Ptr& backup, GroupId group, Index confirmed) {
  cluster_.repeat(20ms, [this, backup, group, confirmed] {
    Node& node = cluster_.random().element(cluster_.group(group).nodes);
    if (!node.running()) return true;
    const std::shared_ptr<state::MemoryBackend> saved = node.checkpoint();
    if (checkpoint_index(saved->meta()) < confirmed) {
      node.tell([](replica::Replica& replica) { replica.checkpoint([] {}); });
      return true;
    }
    cluster_.scheduler().trace(1, "the backup has group {}", group);
    backup->copies[group] = saved;
    copy_next(backup);
    return false;
  });
}

void Backups::restore(const Backup& backup) const {
  settle_all(backup.copies, backup.groups);
  Services services = open_all(backup.copies);
  const inventory::Catalogue& catalogue = services.at(api::kHeir).custody().holdings().catalogue;
  std::map<api::EventId, GroupId> homes;
  for (auto& [group, service] : services) {
    const moves::Holdings& holdings = service.custody().holdings();
    require(holdings.tenants.in_transit().empty(), "backup: group {} is in mid-move", group);
    const bool enrolled =
        !holdings.standing.waits() && catalogue.has_begun(group) && !catalogue.is_closed(group);
    require(enrolled || holdings.standing.closed(), "backup: group {} is not enrolled", group);
    for (const api::EventId event : holdings.tenants.events()) {
      require(homes.emplace(event, group).second, "backup: event {} is there twice", event);
      require(follow_trail(services, event) == group, "backup: no trail leads to event {}", event);
      if (api::is_series(event)) require_whole_packages(*holdings.tenants.find(event));
      if (warehouse_ != nullptr) warehouse_->check_restored(*holdings.tenants.seats_of(event));
    }
  }
  for (const api::EventId event : backup.events) {
    require(homes.contains(event), "backup: event {} is missing", event);
  }
  for (const Attempt& attempt : audience_.history()) {
    if (!attempt.answered() || attempt.ended >= backup.began) continue;
    const api::EventId event = attempt.operation->scope;
    service::TicketService& home = services.at(homes.at(api::tenant_of(event)));
    if (audience_.archives(event) && home.custody().holdings().tenants.is_archived(event)) continue;
    require(list_is_as_shown(home, attempt), "backup: event {} has lost part of its list", event);
    require(!attempt.operation->writes() || answers_as_before(home, attempt),
            "backup: event {} has lost its write at {}", event, attempt.stamp.position >> 16);
  }
}

}  // namespace tessera::sim
