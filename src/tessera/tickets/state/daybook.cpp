#include "tessera/tickets/state/daybook.h"

#include "tessera/base/check.h"
#include "tessera/base/codec.h"

namespace tessera::state {
namespace {

// Global: a count of pages -> lines.
constexpr Table kDaybookTable = 253;
constexpr size_t kPageBytes = 32 * kKiB;
// The oldest tails are overdue while the daybook is longer than this for each open one. So a fold
// that was asked for comes once in some forty requests, however many events there are.
constexpr size_t kBytesPerTail = 2 * kKiB;
// They are also overdue after this many checkpoints, so that a dropped event's lines do not stay.
constexpr size_t kMostCheckpoints = 64;

// Without bytes, it closes the tail.
struct Line {
  uint64_t event = 0;
  uint8_t kind = 0;
  ByteView bytes;
};

Key key_of(uint64_t page) { return Key::global(kDaybookTable).add(page); }

}  // namespace

// The first pages may have the ends of tails whose beginnings are gone. Later lines close those.
void Daybook::load() {
  store_.durable_view()->scan(Key::global(kDaybookTable), {}, [&](ByteView name, ByteView page) {
    if (first_page_ == next_page_) first_page_ = next_page_ = number_in(name);
    if (number_in(name) != next_page_) throw Damaged("a page of the daybook is missing");
    Line line;
    for (Reader reader(page); !reader.done();) {
      if (!reader.get(line)) throw Damaged("a page of the daybook is malformed");
      const Tail tail{line.event, Tail::Kind{line.kind}};
      if (line.bytes.empty()) {
        open_.erase(tail);
        continue;
      }
      const auto [open, begins] = open_.try_emplace(tail, Open{next_page_});
      if (begins) by_age_.emplace_back(next_page_, tail);
      append(open->second.loaded, line.bytes);
    }
    ++next_page_;
    return true;
  });
}

Bytes Daybook::take(Tail tail) {
  const auto found = open_.find(tail);
  return found == open_.end() ? Bytes() : std::move(found->second.loaded);
}

[[gnu::flatten]] void Daybook::write(Tail tail, ByteView bytes) {
  Writer(page_).put(Line{tail.event, tail.kind, bytes});
}

void Daybook::put_page() {
  store_.put(key_of(next_page_++), page_);
  added_bytes_ += page_.size();
  page_.clear();
}

void Daybook::add(Tail tail, ByteView bytes, bool begins) {
  if (begins) {
    open_.emplace(tail, Open{next_page_});
    by_age_.emplace_back(next_page_, tail);
  }
  write(tail, bytes);
  if (page_.size() >= kPageBytes) put_page();
}

void Daybook::close(Tail tail) {
  if (open_.erase(tail) > 0) write(tail, {});
}

std::optional<uint64_t> Daybook::oldest_needed() {
  for (; !by_age_.empty(); by_age_.pop_front()) {
    const auto [page, tail] = by_age_.front();
    const auto found = open_.find(tail);
    if (found != open_.end() && found->second.first_page == page) return page;
  }
  return std::nullopt;
}

// The tails of a sale all begin at about the same time, and so fall due together. Folding them at
// twice the usual rate spreads that work, and still bounds the daybook.
void Daybook::fold_overdue(absl::FunctionRef<void(Tail)> fold) {
  for (size_t left = 1 + 2 * std::exchange(added_bytes_, 0) / kBytesPerTail; left > 0; --left) {
    const std::optional<uint64_t> page = oldest_needed();
    if (!page) return;
    const bool too_long = (next_page_ - *page) * kPageBytes > open_.size() * kBytesPerTail;
    const bool too_old = saves_.size() == kMostCheckpoints && *page < saves_.front();
    if (!too_long && !too_old) return;
    const Tail tail = by_age_.front().second;
    fold(tail);
    TESSERA_CHECK(!open_.contains(tail));
  }
}

void Daybook::save() {
  if (open_.empty()) page_.clear();
  if (!page_.empty()) put_page();
  for (const uint64_t kept = oldest_needed().value_or(next_page_); first_page_ < kept;)
    store_.erase(key_of(first_page_++));
  saves_.push_back(next_page_);
  if (saves_.size() > kMostCheckpoints) saves_.pop_front();
}

}  // namespace tessera::state
