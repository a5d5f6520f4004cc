#include "tessera/tickets/results/seen.h"

#include <bit>
#include <functional>
#include <span>
#include <utility>

#include "tessera/base/hooks.h"

namespace tessera::results {
namespace {

// The range that holds `counter`, or the end.
auto find_gap(std::vector<Gaps::Range>& ranges, uint64_t counter) {
  const auto gap = std::ranges::lower_bound(ranges, counter, {}, &Gaps::Range::last);
  return gap != ranges.end() && gap->first <= counter ? gap : ranges.end();
}

void append_gap(std::vector<Gaps::Range>& ranges, Gaps::Range gap) {
  if (!ranges.empty() && ranges.back().last + 1 == gap.first) {
    ranges.back().last = gap.last;
  } else {
    ranges.push_back(gap);
  }
}

void fill_gap(std::vector<Gaps::Range>& ranges, uint64_t counter) {
  const auto gap = find_gap(ranges, counter);
  if (gap == ranges.end()) return;  // It has been forgotten.
  if (gap->first == gap->last) {
    ranges.erase(gap);
  } else if (counter == gap->first) {
    ++gap->first;
  } else if (counter == gap->last) {
    --gap->last;
  } else {
    const Gaps::Range lower{gap->first, counter - 1};
    gap->first = counter + 1;
    ranges.insert(gap, lower);
  }
}

// `first` is the counter of the first word's lowest bit.
void list_words(std::span<const uint64_t> words, uint64_t first, Gaps& gaps) {
  for (const uint64_t word : words) {
    // The lowest bit of each run of set ones, and the highest.
    uint64_t firsts = word & ~(word << 1);
    for (uint64_t lasts = word & ~(word >> 1); lasts != 0; lasts &= lasts - 1) {
      append_gap(gaps.ranges, {first + std::countr_zero(firsts), first + std::countr_zero(lasts)});
      firsts &= firsts - 1;
    }
    first += 8 * sizeof word;
  }
}

// Returns whether it did.
bool forget_if_too_many(Gaps& gaps) {
  if (gaps.ranges.size() <= Seen::kMaxGaps) return false;
  const auto kept = gaps.ranges.end() - Seen::kMaxGaps / 2;
  gaps.forgotten_to = kept[-1].last;
  gaps.ranges.erase(gaps.ranges.begin(), kept);
  return true;
}

}  // namespace

Seen::Seen(uint64_t highest, Gaps gaps) : highest_(highest) {
  auto& ranges = gaps.ranges;
  const uint64_t first_near = highest - highest % kWordBits;
  while (!ranges.empty() && ranges.back().last >= first_near) {
    Gaps::Range& gap = ranges.back();
    newest_word_ |= 2 * bit_of(gap.last) - bit_of(std::max(gap.first, first_near));
    gap.last = first_near - 1;
    if (gap.first >= first_near) ranges.pop_back();
  }
  if (!gaps.empty()) older_ = std::make_unique<Older>(Older{{}, std::move(gaps)});
}

bool Seen::has_gaps() const {
  if (newest_word_ != 0) return true;
  return older_ && (!older_->listed.empty() || std::ranges::any_of(older_->words, std::identity()));
}

Gaps Seen::gaps() const {
  const uint64_t first_near = highest_ - highest_ % kWordBits;
  Gaps all;
  if (older_) {
    all = older_->listed;
    list_words(older_->words, first_near - older_->words.size() * kWordBits, all);
  }
  list_words({&newest_word_, 1}, first_near, all);
  forget_if_too_many(all);
  return all;
}

Seen::Verdict Seen::check_older(uint64_t counter) const {
  if (!older_) return Verdict::kSeen;
  if (const uint64_t* word = older_word_of(counter)) return verdict_in(*word, counter);
  if (counter <= older_->listed.forgotten_to) return Verdict::kUnsure;
  auto& ranges = older_->listed.ranges;
  return find_gap(ranges, counter) != ranges.end() ? Verdict::kNew : Verdict::kSeen;
}

void Seen::add_older(uint64_t counter) {
  if (!older_) return;
  if (uint64_t* word = older_word_of(counter)) return void(*word &= ~bit_of(counter));
  fill_gap(older_->listed.ranges, counter);
  forget_if_too_many(older_->listed);
}

[[gnu::noinline]] void Seen::advance_to(uint64_t counter) {
  const uint64_t left = newest_word_ | bits_above(highest_);
  const uint64_t next_word = highest_ / kWordBits + 1;
  const uint64_t skipped_words = counter / kWordBits - next_word;
  highest_ = counter;
  newest_word_ = bit_of(counter) - 1;
  if (left == 0 && skipped_words == 0 && !older_) return;
  if (!older_) older_ = std::make_unique<Older>();
  auto& [words, listed] = *older_;
  words.push_back(left);
  const uint64_t first = (next_word - words.size()) * kWordBits;
  if (skipped_words > kMostWords / 2) {
    list_words(std::exchange(words, {}), first, listed);
    append_gap(listed.ranges, {next_word * kWordBits, counter - counter % kWordBits - 1});
  } else {
    words.resize(words.size() + skipped_words, UINT64_MAX);
    if (words.size() <= kMostWords) return;
    const auto kept = words.end() - kMostWords / 2;
    list_words({words.begin(), kept}, first, listed);
    words.erase(words.begin(), kept);
  }
  if (forget_if_too_many(listed)) TESSERA_MARK("gaps_forgotten");
}

}  // namespace tessera::results
