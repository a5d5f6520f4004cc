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
  if (doubt_ms != 0) Writer(covered).put(doubt_ms);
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

namespace {

// Release 0.2.0 takes anything after the receipts for damage, but skips what follows a receipt's
// own fields.
struct ReceiptWithStays {
  using Growable = void;
  Incarnation incarnation = Incarnation::kNone;
  Index index{};
  Term term{};
  std::vector<Stay> stays;
};

}  // namespace

Bytes encode_vote(const VoteRecord& record, uint8_t pledged) {
  if (record.stays.empty()) return encode(record.vote, record.receipts);
  if (pledged >= kStaysFormat) return encode(record);
  std::vector<ReceiptWithStays> receipts;
  receipts.reserve(record.receipts.size());
  for (const auto& [incarnation, index, term] : record.receipts)
    receipts.push_back({incarnation, index, term});
  receipts.at(0).stays = record.stays;
  return encode(record.vote, receipts);
}

std::optional<VoteRecord> decode_vote(ByteView record) {
  VoteRecord found;
  Reader reader(record);
  std::vector<ReceiptWithStays> receipts;
  const bool sound = reader.get(found.vote) && (reader.done() || reader.get(receipts)) &&
                     (reader.done() || reader.get(found.stays)) && reader.done();
  for (auto& [incarnation, index, term, stays] : receipts) {
    found.receipts.push_back({incarnation, index, term});
    if (!stays.empty()) found.stays = std::move(stays);
  }
  return sound ? std::optional(found) : std::nullopt;
}

}  // namespace tessera::wire
