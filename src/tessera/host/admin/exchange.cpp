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

void Exchange::on_part(const Part& part) {
  if (answer_) return;
  // A status is made afresh for each ask, so parts of two must not be mixed.
  if (std::exchange(assembling_, part.whole) != part.whole) parts_.clear();
  parts_[part.number] = copy_of(part.bytes);
  if (parts_.size() < part.count) return;

  Bytes whole;
  for (const auto& [number, bytes] : parts_) append(whole, bytes);
  Answered<Bytes>& answer = answer_.emplace();
  Reader reader(whole);
  if (!reader.get(answer.value, answer.error) || !reader.done())
    answer = {.error = "malformed answer"};
}

}  // namespace tessera::admin
