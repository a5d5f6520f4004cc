#include "tessera/compat/wire/format_1.h"

namespace tessera::wire::format_1 {
namespace {

struct OldMember {
  Address address;  // The cluster file has it too.
  Incarnation incarnation = Incarnation::kNone;
};

struct OldMembership {
  Index since{};
  std::vector<OldMember> members;

  [[nodiscard]] Membership converted() const {
    Membership membership{since};
    for (const OldMember& member : members) membership.members.push_back({member.incarnation});
    return membership;
  }
};

struct OldMeta {
  Index index{};
  Term term{};
  UnixMs time = 0;
  OldMembership membership;
};

struct OldBodyRef {
  BodyId id;
  Checksum core;
  Origin origin;
  BodyShape shape;
};

struct OldEntry {
  Term term{};
  UnixMs time = 0;
  ReplicaId replier = kNoReplica;
  std::vector<OldBodyRef> bodies;
  std::optional<OldMembership> membership;
};

}  // namespace

std::optional<CheckpointMeta> decode_meta(ByteView bytes) {
  const auto old = decode<OldMeta>(bytes);
  if (!old) return std::nullopt;
  return CheckpointMeta{old->index, old->term, old->time, old->membership.converted()};
}

std::optional<StoredEntry> take_stored_entry(ByteView& bytes) {
  OldEntry old;
  Reader reader(bytes);
  if (!reader.get(old)) return std::nullopt;
  bytes = reader.rest();
  StoredEntry stored{{old.term, old.time, old.replier}};
  if (old.membership) stored.entry.membership = old.membership->converted();
  for (const OldBodyRef& body : old.bodies) {
    if (bytes.size() < body.shape.core_size) return std::nullopt;
    const ByteView core = stored.cores.emplace_back(bytes.first(body.shape.core_size));
    bytes = bytes.subspan(core.size());
    if (checksum_of(core) != body.core) return std::nullopt;
    stored.entry.bodies.push_back({{body.id, digest_of(core)}, body.origin, body.shape});
  }
  return stored;
}

}  // namespace tessera::wire::format_1
