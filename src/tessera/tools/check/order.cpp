#include "tessera/tools/check/order.h"

#include <fmt/core.h>

#include <algorithm>
#include <boost/sort/pdqsort/pdqsort.hpp>

#include "tessera/base/codec.h"

namespace tessera::check {
namespace {

constexpr int kOrdinalBits = 16;
// About half a second of a busy log.
constexpr int kBlockEntryBits = 11;
constexpr int kGroupShift = 48;
constexpr size_t kMaxBufferedOrderBytes = 8 * kMiB;

uint64_t entry_of(const Mark& mark) { return mark.stamp.position >> kOrdinalBits; }
uint64_t group_of_block(uint64_t block) { return block >> kGroupShift; }

// A mark as steps from the one before.
struct Step {
  int64_t position = 0;
  int64_t time = 0;
  int64_t sent_us = 0;
  int64_t wait_us = 0;
};

std::vector<Mark> unpack(uint64_t block, Spool& spool) {
  std::vector<Mark> marks;
  for (Chunk& chunk : spool.take(block)) {
    const Bytes bytes = spool.read(std::move(chunk));
    Mark mark;
    Reader reader(bytes);
    for (Step step; !reader.done();) {
      if (!reader.get(step)) throw std::runtime_error("the record is damaged");
      mark.stamp.position += step.position;
      mark.stamp.time += step.time;
      mark.sent_us += step.sent_us;
      mark.ended_us = mark.sent_us + step.wait_us;
      marks.push_back(mark);
    }
  }
  return marks;
}

// Whether time gets from one stamp to one in a later entry by running forwards, but for the
// standstills.
bool time_follows(const Stamp& before, const Stamp& after, Standstills standstills) {
  UnixMs time = before.time;
  for (const auto& [scope, from, to, number] : standstills) {
    if (std::exchange(time, to.time) > from.time) return false;
  }
  return time <= after.time;
}

void check_neighbours(uint64_t block, const Mark& before, const Mark& after,
                      Standstills standstills, Verdict& verdict) {
  const Stamp& a = before.stamp;
  const Stamp& b = after.stamp;
  if (a.position == b.position && static_cast<uint16_t>(a.position) != kAfterEntry) {
    verdict.report(Flaw::kSharedPosition, fmt::format("group {} has two requests at {}",
                                                      group_of_block(block), describe(a.position)));
  }
  standstills =
      between(standstills, api::group_scope(group_of_block(block)), a.position, b.position);
  if (entry_of(before) == entry_of(after) ? a.time != b.time : !time_follows(a, b, standstills)) {
    verdict.report(Flaw::kLogTime,
                   fmt::format("group {} has time {} at {}, then {} at {}", group_of_block(block),
                               a.time, describe(a.position), b.time, describe(b.position)));
  }
}

// `earlier` is in the same entry as `later`, or in an earlier one.
void check_real_time(uint64_t block, const Mark& earlier, const Mark& later, Verdict& verdict) {
  if (later.ended_us >= earlier.sent_us) return;
  verdict.report(Flaw::kRealTime,
                 fmt::format("group {} answered {} at least {} us before {} was sent",
                             group_of_block(block), describe(later.stamp.position),
                             earlier.sent_us - later.ended_us, describe(earlier.stamp.position)));
}

}  // namespace

std::string describe(Position position) {
  return fmt::format("{}.{}", position >> kOrdinalBits, static_cast<uint16_t>(position));
}

void MarkWriter::add(GroupId group, const Mark& mark) {
  auto& [bytes, last] =
      streams_[uint64_t{group} << kGroupShift | entry_of(mark) >> kBlockEntryBits];
  const size_t size_before = bytes.size();
  Writer(bytes).put(Step{static_cast<int64_t>(mark.stamp.position - last.stamp.position),
                         static_cast<int64_t>(mark.stamp.time - last.stamp.time),
                         mark.sent_us - last.sent_us, mark.ended_us - mark.sent_us});
  last = mark;
  buffered_bytes_ += bytes.size() - size_before;
  if (buffered_bytes_ > kMaxBufferedOrderBytes) flush();
}

void MarkWriter::flush() {
  for (auto& [block, stream] : streams_) spool_.add(block, {.bytes = copy_of(stream.bytes)});
  streams_.clear();
  buffered_bytes_ = 0;
}

BlockEdges check_block(uint64_t block, Spool& spool, Standstills standstills, Verdict& verdict) {
  std::vector<Mark> marks = unpack(block, spool);
  boost::sort::pdqsort_branchless(marks.begin(), marks.end(), [](const Mark& a, const Mark& b) {
    return a.stamp.position < b.stamp.position;
  });
  BlockEdges edges{block, marks.at(0), marks.back(), marks.front(), marks.front()};
  size_t seen = 0;  // sent_last covers the marks before this one: always whole entries.
  for (size_t i = 0; i < marks.size(); ++i) {
    for (; seen < marks.size() && entry_of(marks[seen]) == entry_of(marks[i]); ++seen) {
      if (marks[seen].sent_us > edges.sent_last.sent_us) edges.sent_last = marks[seen];
    }
    if (marks[i].ended_us < edges.ended_first.ended_us) edges.ended_first = marks[i];
    check_real_time(block, edges.sent_last, marks[i], verdict);
    if (i > 0) check_neighbours(block, marks[i - 1], marks[i], standstills, verdict);
  }
  return edges;
}

void check_between_blocks(std::vector<BlockEdges> blocks, Standstills standstills,
                          Verdict& verdict) {
  std::ranges::sort(blocks, {}, &BlockEdges::block);
  for (size_t i = 1; i < blocks.size(); ++i) {
    const BlockEdges& before = blocks[i - 1];
    BlockEdges& edges = blocks[i];
    if (group_of_block(before.block) != group_of_block(edges.block)) continue;
    check_neighbours(edges.block, before.last, edges.first, standstills, verdict);
    check_real_time(edges.block, before.sent_last, edges.ended_first, verdict);
    if (before.sent_last.sent_us > edges.sent_last.sent_us) edges.sent_last = before.sent_last;
  }
}

}  // namespace tessera::check
