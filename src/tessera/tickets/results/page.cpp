#include "tessera/tickets/results/page.h"

#include "tessera/base/codec.h"
#include "tessera/tickets/state/error.h"

namespace tessera::results {

[[gnu::flatten]] void PageWriter::add(const Outcome& outcome) {
  // Signed, because a higher counter may have been ordered first.
  Writer(bytes_).put(static_cast<int64_t>(outcome.stamp.position - last_.position),
                     static_cast<int64_t>(outcome.stamp.time - last_.time), outcome.content,
                     outcome.result);
  last_ = outcome.stamp;
}

void PageWriter::clear() {
  bytes_.clear();
  last_ = {};
}

std::optional<Outcome> PageReader::next() {
  if (rest_.empty()) return std::nullopt;
  int64_t position_change = 0;
  int64_t time_change = 0;
  Outcome outcome;
  Reader reader(rest_);
  if (!reader.get(position_change, time_change, outcome.content, outcome.result)) {
    throw state::Damaged("a page of results is malformed");
  }
  rest_ = reader.rest();
  last_.position += static_cast<uint64_t>(position_change);
  last_.time += static_cast<uint64_t>(time_change);
  outcome.stamp = last_;
  return outcome;
}

}  // namespace tessera::results
