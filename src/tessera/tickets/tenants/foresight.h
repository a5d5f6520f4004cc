#pragma once

#include <tuple>
#include <variant>

#include "tessera/tickets/inventory/lookahead.h"
#include "tessera/tickets/results/results.h"

namespace tessera::tenants {

class Tenant;

// What Tenants::expect has worked out for one write, so that applying it need not do that again.
struct Foreseen {
  template <class... T>
  using PointerToOneOf = std::variant<std::monostate, T*...>;
  using Command = boost::mp11::mp_rename<inventory::ForeseeableCommands, PointerToOneOf>;

  Tenant* tenant = nullptr;
  Command command;  // Decoded, if it is a common one.
  results::Claim claim;
};

// The same for a batch of requests. It knows them by their addresses, as Service::expect allows.
class Foresight {
 public:
  static constexpr size_t kMostRequests = 64;

  // Forgets the last batch. Returns as much of this one as it has room for.
  std::span<const Request> begin(std::span<const Request> requests) {
    requests_ = requests.first(std::min(requests.size(), kMostRequests));
    known_ = 0;
    std::apply([](auto&... pool) { ((pool.used = 0), ...); }, commands_);
    return requests_;
  }
  // For the batch's request of that number. The caller fills it in.
  Foreseen& add(size_t number) {
    known_ |= uint64_t{1} << number;
    return writes_[number];
  }
  // Room for one of the batch's commands. It may still hold an earlier one.
  template <class T>
  T& next_command() {
    auto& pool = std::get<Pool<T>>(commands_);
    return pool.commands[pool.used++];
  }

  // Null unless the request was foreseen. Each is given out once, since applying takes it apart.
  Foreseen* take(const Request& request) {
    const size_t number =
        (reinterpret_cast<uintptr_t>(&request) - reinterpret_cast<uintptr_t>(requests_.data())) /
        sizeof request;
    if (number >= requests_.size() || (known_ >> number & 1) == 0) return nullptr;
    known_ ^= uint64_t{1} << number;
    return &writes_[number];
  }

  // In place of that, for any other write.
  Foreseen& blank() { return blank_ = {}; }

 private:
  // Commands are used again, since making and destroying one costs as much as decoding it.
  template <class T>
  struct Pool {
    size_t used = 0;
    std::array<T, kMostRequests> commands;
  };
  template <class... T>
  using Pools = std::tuple<Pool<T>...>;

  std::span<const Request> requests_;
  uint64_t known_ = 0;  // A bit for each request.
  std::array<Foreseen, kMostRequests> writes_;
  Foreseen blank_;
  boost::mp11::mp_rename<inventory::ForeseeableCommands, Pools> commands_;
};

}  // namespace tessera::tenants
