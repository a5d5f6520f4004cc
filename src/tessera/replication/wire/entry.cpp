#include "tessera/replication/wire/entry.h"

#include <algorithm>

#include "tessera/compat/wire/format_1.h"

namespace tessera::wire {

bool Entry::valid(size_t group_size) const {
  const uint8_t number = rules % kStepped;
  return number >= (stepped() ? 3 : 2) && number <= kLogFormat &&
         bodies.size() <= kMaxBodiesPerEntry && (bodies.empty() || replier < group_size) &&
         (!membership || membership->size() == group_size) && ballots.size() <= group_size &&
         std::ranges::all_of(bodies, [](const BodyRef& body) {
           return body.shape.valid() && body.key.digest != Digest{};
         });
}

uint64_t Entry::hash_after(Chain previous) const {
  Bytes covered = encode(previous, chain.era, term, time, replier, bodies, membership);
  if (rules > 2) covered.push_back(rules);
  if (!ballots.empty()) Writer(covered).put(ballots);
  return digest_of(covered).words[0];
}

std::optional<StoredEntry> take_checked_entry(ByteView& bytes) {
  if (bytes.empty() || bytes[0] != kEntryRecordStart) return format_1::take_stored_entry(bytes);
  StoredEntry stored;
  Reader reader(bytes.subspan(1));
  if (!reader.get(stored.entry)) return std::nullopt;
  bytes = reader.rest();
  for (const BodyRef& body : stored.entry.bodies) {
    if (bytes.size() < body.shape.core_size) return std::nullopt;
    stored.cores.push_back(bytes.first(body.shape.core_size));
    bytes = bytes.subspan(body.shape.core_size);
  }
  return stored;
}

std::optional<StoredEntry> take_stored_entry(ByteView& bytes) {
  std::optional<StoredEntry> stored = take_checked_entry(bytes);
  for (size_t i = 0; stored && i < stored->cores.size(); ++i) {
    if (digest_of(stored->cores[i]) != stored->entry.bodies[i].key.digest) return std::nullopt;
  }
  return stored;
}

Bytes encode_vote(const VoteRecord& record) {
  return record.stays.empty() ? encode(record.vote, record.receipts) : encode(record);
}

std::optional<VoteRecord> decode_vote(ByteView record) {
  VoteRecord found;
  Reader reader(record);
  const bool sound = reader.get(found.vote) && (reader.done() || reader.get(found.receipts)) &&
                     (reader.done() || reader.get(found.stays)) && reader.done();
  return sound ? std::optional(found) : std::nullopt;
}

}  // namespace tessera::wire
