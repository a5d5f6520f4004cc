// A group on a fake disk, driven with typed commands.
#pragma once

#include <gtest/gtest.h>

#include "tessera/base/check.h"
#include "tessera/base/codec.h"
#include "tessera/tickets/api/command.h"
#include "tessera/tickets/api/result.h"
#include "tessera/tickets/state/memory_backend.h"
#include "tessera/tickets/tenants/group.h"

namespace tessera::inventory {

constexpr api::EventId kEvent = api::event_id(1, 0);
constexpr UnixMs kStart = 1'800'000'000'000;

// Keeps one answer.
struct Capture final : AnswerSink {
  void answer(Stamp stamp, ByteView result) override {
    fetch = [answer = Answer{stamp, copy_of(result)}] { return answer; };
  }
  void defer(LateAnswer late) override {
    fetch = std::move(late);
    deferred = true;
  }
  LateAnswer fetch;
  bool deferred = false;
};

inline api::Result result_from(ByteView bytes) {
  api::Result result;
  Reader reader(bytes);
  TESSERA_CHECK(reader.get(result) && reader.done());
  return result;
}

class Rig {
 public:
  explicit Rig(GroupId group = 0, std::string secret = "secret")
      : group_(group), secret_(std::move(secret)) {
    open();
  }

  [[nodiscard]] UnixMs now() const { return now_; }
  tenants::Group& group() { return *own_; }
  void set_format(uint8_t next) { own_->tenants().set_format(next); }
  tenants::Tenant& tenant() { return own_->tenants().of(kEvent); }
  tenants::Chore receive(const tenants::Item& item, api::EventId event = kEvent) {
    return tenant().receive(item, event);
  }
  // For tests that change the seats behind their tenant's back.
  Event& seats() { return const_cast<Event&>(*own_->tenants().seats_of(kEvent)); }
  state::Store& store() { return *store_; }

  void wait(uint64_t ms) { own_->advance(now_ += ms); }

  void set_back(uint64_t ms) { own_->advance(now_ -= ms); }
  void set_forward(uint64_t ms) {
    own_->skip_to(now_ + ms);
    wait(ms);
  }
  void checkpoint() { store_->freeze({1}, own_->save())(); }
  // Back to the last checkpoint.
  void crash() { open(); }
  void restart() {
    checkpoint();
    open();
  }

  // A write without an ID gets a new one.
  Capture start(Request request) {
    Capture capture;
    const Stamp stamp{++position_, now_};
    if (request.kind != RequestKind::kRead && request.id == RequestId{})
      request.id = {{1, 1U + group_}, ++writes_};
    if (looks_ahead) own_->tenants().expect({&request, 1});
    tenants::Tenant& owner = own_->tenants().of(request.scope);
    const tenants::Show& show = owner.show(request.scope);
    if (request.kind == RequestKind::kRead) {
      own_->read(&show, request, stamp, capture);
    } else {
      owner.apply(
          request, stamp, capture,
          [&](tenants::Turn& turn) { return own_->decide(turn, request, now_); },
          own_->tenants().take_foreseen(request));
    }
    return capture;
  }

  api::Result run(const Request& request) { return result_from(start(request).fetch().result); }

  // As an operator.
  api::Result call(const api::Command& command, api::EventId event = kEvent,
                   std::string_view payload = {}) {
    return run({.kind = kind_of(command),
                .from_operator = true,
                .scope = event,
                .command = encode(command),
                .payload_size = static_cast<uint32_t>(payload.size()),
                .payload_checksum = payload.empty() ? Checksum{} : checksum_of(bytes_of(payload)),
                .payload = bytes_of(payload),
                .format = format});
  }

  api::Status status(const api::Command& command, api::EventId event = kEvent) {
    return status_of(call(command, event));
  }

  // Throws if the result is anything else.
  template <class T>
  T get(const api::Command& command, api::EventId event = kEvent, std::string_view payload = {}) {
    const api::Result result = call(command, event, payload);
    if (const T* wanted = std::get_if<T>(&result)) return *wanted;
    throw std::runtime_error(std::string(name_of(status_of(result))));
  }

  void create(const api::Manifest& manifest, api::EventId event = kEvent) {
    ASSERT_EQ(status(api::CreateEvent{pack(manifest)}, event), api::Status::kOk);
  }

  api::Held hold(api::BuyerId buyer, api::SeatRun seats) {
    return get<api::Held>(api::HoldSeats{buyer, {seats}});
  }
  api::Purchased buy(const api::Held& held, std::string reference = {},
                     std::string_view payload = {}) {
    return get<api::Purchased>(api::Purchase{held.hold, std::move(reference)}, kEvent, payload);
  }
  api::Counts total() { return get<api::Availability>(api::ReadAvailability{}).total; }

  bool looks_ahead = true;
  uint8_t format = Request{}.format;

 private:
  void open() {
    own_ = nullptr;
    store_ = std::make_unique<state::Store>(backend_);
    own_ = std::make_unique<tenants::Group>(*store_, group_, bytes_of(secret_));
    own_->advance(now_);
  }

  GroupId group_;
  std::string secret_;
  UnixMs now_ = kStart;
  Position position_ = 0;
  uint64_t writes_ = 0;
  std::shared_ptr<state::MemoryBackend> backend_ = std::make_shared<state::MemoryBackend>();
  std::unique_ptr<state::Store> store_;
  std::unique_ptr<tenants::Group> own_;
};

// One row at 100 a place, with holds of one second.
inline api::Manifest one_row(uint32_t seats, uint32_t max_per_buyer = 0, uint32_t standing = 0) {
  api::Manifest manifest = api::grid_manifest(1, 1, seats, standing, 100);
  manifest.terms = {.max_per_buyer = max_per_buyer, .hold_ms = 1000};
  return manifest;
}

}  // namespace tessera::inventory
