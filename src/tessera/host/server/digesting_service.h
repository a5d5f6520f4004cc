#pragma once

#include <map>

#include "tessera/host/admin/messages.h"
#include "tessera/tickets/moves/custody.h"
#include "tessera/tickets/service/ticket_service.h"

namespace tessera::server {

// The service as the apply thread sees it. It follows the applied index, so that it can take a
// digest of the state right after a chosen entry.
class DigestingService final : public Service {
 public:
  using DigestTaken = std::function<void(admin::Answered<admin::StateDigest>)>;

  // More than this are refused.
  static constexpr size_t kMaxWaitingDigests = 64;

  DigestingService(std::unique_ptr<service::TicketService> service, Index applied)
      : service_(std::move(service)), applied_(applied) {
    service_->await_receipt();
  }

  void begin_entry(const EntryStart& entry) override;
  void expect(std::span<const Request> requests) override { service_->expect(requests); }
  void write(const Request& request, Stamp stamp, AnswerSink& sink) override {
    service_->write(request, stamp, sink);
  }
  void read(const Request& request, Stamp stamp, AnswerSink& sink) override {
    service_->read(request, stamp, sink);
  }
  Checksum sample_state() override { return service_->sample_state(); }
  std::optional<UnixMs> awaits_time() override { return service_->awaits_time(); }
  bool wants_steps() override { return service_->wants_steps(); }
  bool take_erasures() override { return service_->take_erasures(); }

  // The rest are called between entries.

  [[nodiscard]] state::CheckpointJob freeze(Bytes meta) {
    return service_->freeze(std::move(meta));
  }
  [[nodiscard]] moves::Custody& custody() { return service_->custody(); }
  [[nodiscard]] std::shared_ptr<const results::PageFinder> page_finder() {
    return custody().holdings().tenants.page_finder();
  }
  [[nodiscard]] bool gap_takes_lost_cursor() const { return service_->gap_takes_lost_cursor(); }
  [[nodiscard]] bool install(const Snapshot& snapshot);
  // As admin::GetDigest.
  void digest_at(Index index, DigestTaken taken);
  void take_due_digests();

 private:
  std::unique_ptr<service::TicketService> service_;
  Index applied_;
  std::multimap<Index, DigestTaken> waiting_;
};

}  // namespace tessera::server
