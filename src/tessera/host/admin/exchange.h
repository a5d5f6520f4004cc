#pragma once

#include <map>

#include "tessera/host/admin/envelope.h"

namespace tessera::admin {

// The operator's side of one call to one replica.
class Exchange {
 public:
  Exchange(uint64_t call, ReplicaId to, const Request& request)
      : ask_{.call = call, .to = to, .request = request} {}

  // What to send, and to send again until there is an answer.
  [[nodiscard]] Bytes ask() const { return wrap(ask_); }
  // Both take only what is addressed to this call.
  void on_challenge(const Challenge& challenge);
  // Returns whether the part has added to an answer that had begun, and is still incomplete.
  bool on_part(const Part& part);

  [[nodiscard]] const std::optional<Answered<Bytes>>& answer() const { return answer_; }

 private:
  Ask ask_;
  Checksum assembling_;
  std::map<uint16_t, Bytes> parts_;
  std::optional<Answered<Bytes>> answer_;
};

}  // namespace tessera::admin
