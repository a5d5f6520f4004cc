#include "tessera/tickets/results/page.h"

#include "tessera/base/codec.h"
#include "tessera/tickets/state/error.h"

namespace tessera::results {
namespace {

constexpr std::array<uint8_t, 2> kSkip{0x80, 0};

}  // namespace

[[gnu::flatten]] void PageWriter::add(const Outcome& outcome) {
  // Signed, because a higher counter may have been ordered first.
  Writer(bytes_).put(static_cast<int64_t>(outcome.stamp.position - last_.position),
                     static_cast<int64_t>(outcome.stamp.time - last_.time), outcome.content,
                     outcome.result);
  last_ = outcome.stamp;
}

void PageWriter::skip(uint64_t counters) { Writer(bytes_).put(kSkip, counters); }

void PageWriter::clear() {
  bytes_.clear();
  last_ = {};
}

std::optional<Outcome> PageReader::next() {
  if (rest_.empty()) return std::nullopt;
  int64_t position_change = 0;
  int64_t time_change = 0;
  Outcome outcome;
  const bool skips = rest_.size() > 1 && rest_[0] == kSkip[0] && rest_[1] == kSkip[1];
  uint64_t skipped = 0;
  Reader reader(rest_.subspan(skips ? kSkip.size() : 0));
  if ((skips && !reader.get(skipped)) ||
      !reader.get(position_change, time_change, outcome.content, outcome.result)) {
    throw state::Damaged("a page of results is malformed");
  }
  rest_ = reader.rest();
  counter_ += 1 + skipped;
  last_.position += static_cast<uint64_t>(position_change);
  last_.time += static_cast<uint64_t>(time_change);
  outcome.stamp = last_;
  return outcome;
}

}  // namespace tessera::results
