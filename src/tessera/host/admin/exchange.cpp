#include "tessera/host/admin/exchange.h"

#include <utility>

namespace tessera::admin {

void Exchange::on_challenge(const Challenge& challenge) {
  if (answer_) return;
  if (ask_.ticket && ask_.ticket->run != challenge.ticket.run) {
    answer_ = {.error = "the replica restarted, and may or may not have acted"};
  }
  ask_.ticket = challenge.ticket;
}

bool Exchange::on_part(const Part& part) {
  if (answer_) return false;
  // A status is made afresh for each ask, so parts of two must not be mixed.
  if (std::exchange(assembling_, part.whole) != part.whole) parts_.clear();
  const bool is_new = parts_.try_emplace(part.number, copy_of(part.bytes)).second;
  if (parts_.size() < part.count) return is_new && parts_.size() > 1;

  Bytes whole;
  for (const auto& [number, bytes] : parts_) append(whole, bytes);
  Answered<Bytes>& answer = answer_.emplace();
  Reader reader(whole);
  if (!reader.get(answer.value, answer.error) || !reader.done())
    answer = {.error = "malformed answer"};
  return false;
}

}  // namespace tessera::admin
