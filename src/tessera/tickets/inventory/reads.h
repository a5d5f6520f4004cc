#pragma once

#include "tessera/replication/ports/service.h"
#include "tessera/tickets/api/command.h"
#include "tessera/tickets/inventory/event.h"
#include "tessera/tickets/inventory/hold_cipher.h"

namespace tessera::inventory {

// Where one read's answer goes.
struct Reply {
  Stamp stamp;
  AnswerSink& sink;
  Bytes& buffer;

  // Takes any alternative of api::Result, or one itself.
  template <class T>
  void now(const T& result) const {
    buffer.clear();
    if constexpr (std::same_as<T, api::Result>) {
      Writer(buffer).put(result);
    } else {
      Writer(buffer).put(tagged<api::Result>(result));
    }
    sink.answer(stamp, buffer);
  }

  // For an answer that needs the disk. `make` runs elsewhere, so it must own all that it reads.
  template <class Make>
  void later(Make make) const {
    sink.defer([stamp = stamp, make = std::move(make)] {
      return Answer{stamp, encode(api::Result{make()})};
    });
  }
};

// Without its payload.
api::Order describe_order(const Event& event, OrderNumber id);

api::HoldInfo describe_hold(const Event& event, Slot slot, const HoldCipher& cipher, UnixMs now);

api::PastPrices past_prices_of(const Event& event);

// One read of one event. Each run() replies exactly once.
class Read {
 public:
  Read(const Event& event, const HoldCipher& cipher, const Reply& reply)
      : event_(event), state_(event.state()), cipher_(cipher), reply_(reply) {}

  void run(const api::ReadAvailability& command) const;
  void run(const api::ReadSeatMap& command) const;
  void run(const api::ReadManifest& command) const;
  void run(const api::ReadHold& command) const;
  void run(const api::ReadOrder& command) const;
  void run(const api::FindOrder& command) const;
  void run(const api::ReadBuyer& command) const;
  void run(const api::ReadChanges& command) const;
  void run(const api::ExportOrders& command) const;
  void run(const api::ReadBlocks& command) const;
  void run(const api::ReadFreeze& command) const;
  void run(const api::ReadSeat& command) const;

 private:
  [[nodiscard]] api::HoldInfo describe_hold(Slot slot) const {
    return inventory::describe_hold(event_, slot, cipher_, reply_.stamp.time);
  }
  [[nodiscard]] api::Held describe_package(Slot slot) const;
  void read_order(OrderNumber id) const;

  const Event& event_;
  const EventState& state_;
  const HoldCipher& cipher_;
  const Reply& reply_;
};

}  // namespace tessera::inventory
