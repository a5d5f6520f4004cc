// Format 3 knows no strands, and files such an ID under its whole client. The library makes none
// for such a group, but a caller may retry one there once a backup of format 3 has been restored.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <memory>

#include "tessera/replication/wire/strand.h"

namespace tessera::quirk {

// One event's clients that have a strand's mark, and yet results under their whole name. They stay
// filed so after the switch, or a retry would not find its result.
class WholeClients {
 public:
  // Whether a client under which a result is filed is one. A strand itself has no draw.
  static bool is_one(Uid client) {
    return wire::is_on_strand(RequestId{client, 1}) && client.low != 0;
  }

  // Takes any client under which a result is filed.
  void note(Uid client) {
    if (is_one(client)) [[unlikely]]
      add(client);
  }
  [[nodiscard]] bool empty() const { return !clients_; }

  // The request, or else its copy in `older`, with the format by which it is filed. That is no
  // std::optional, since g++ would clear all of one for every request.
  const Request& as_filed(const Request& request, std::unique_ptr<Request>& older) const {
    if (!clients_ || !clients_->contains(request.id.client) || !wire::is_on_strand(request))
        [[likely]]
      return request;
    older = std::make_unique<Request>(request);
    older->format = wire::kStrandFormat - 1;
    return *older;
  }

 private:
  [[gnu::noinline]] void add(Uid client) {
    if (!clients_) clients_ = std::make_unique<absl::flat_hash_set<Uid>>();
    clients_->insert(client);
  }

  std::unique_ptr<absl::flat_hash_set<Uid>> clients_;  // Hardly any event has one.
};

}  // namespace tessera::quirk
