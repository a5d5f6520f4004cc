// The giving side of repair.
#include "tessera/replication/bodies/repair.h"

namespace tessera::bodies {
namespace {

void send_ranges(peers::Post& post, const Body& body, ReplicaSet to, const wire::Ranges& ranges,
                 bool asked, Instant now) {
  using Kind = wire::RepairPiece::Kind;
  const wire::BodyKey& key = body.ref.key;
  const wire::Origin& origin = body.ref.origin;
  const wire::BodyShape& shape = body.ref.shape;
  wire::RepairPiece message{key.id.run,
                            origin.address.ip,
                            origin.address.port,
                            static_cast<uint8_t>(origin.from_operator),
                            Kind::kUnasked,
                            {key.id.sequence, key.digest, shape.core_size, shape.extra_size, 0,
                             shape.keepers, 0, body.demand}};
  message.piece.demand.awaited_ms = wire::Demand::ms_until(body.awaited_until, now);
  const size_t budget_bytes = asked ? wire::kBurstBytes : kMaxBodyBytes;
  Bytes joined;
  const size_t room = post.peer_room() - sizeof message - 1;
  wire::for_each_piece(ranges, room, budget_bytes, [&](wire::Range range, bool last) {
    message.piece.offset = range.begin;
    if (asked) message.kind = last ? Kind::kLast : Kind::kMore;
    if (range.begin >= shape.core_size || range.end <= shape.core_size) {
      return post.to_peers(to, message, body.content.bytes(shape, range));
    }
    joined = copy_of(body.content.bytes(shape, {range.begin, shape.core_size}));
    append(joined, body.content.bytes(shape, {shape.core_size, range.end}));
    post.to_peers(to, message, joined);
  });
}

wire::Ranges ranges_to_serve(const Body& body, const wire::Ranges& asked, ReplicaId asker) {
  if (asked.size() > wire::kMaxRangesAsked) return {};
  const bool core_only =
      asked == wire::Ranges{wire::kEverything} && !contains(body.ref.shape.keepers, asker);
  return body.content.coverage().held(core_only ? wire::clip(asked, body.ref.shape.core_size)
                                                : asked);
}

}  // namespace

void serve_repair(peers::Context& context, peers::Post& post, const Pool& pool, ReplicaId to,
                  const wire::RepairAsk& ask) {
  wire::RepairLack lack;
  for (const wire::RepairWant& want : ask.wants) {
    const BodyPtr body = pool.find(want.key);
    const wire::Ranges ranges = body ? ranges_to_serve(*body, want.ranges, to) : wire::Ranges{};
    if (ranges.empty()) {
      if ((lack.keys.size() + 2) * wire::kMaxBodyKeyBytes <= post.peer_room())
        lack.keys.push_back(want.key);
      continue;
    }
    ++context.counters.repairs_served;
    if (context.leads()) ++context.counters.repairs_served_as_leader;
    send_ranges(post, *body, only(to), ranges, true, context.now);
  }
  if (!lack.keys.empty()) post.to_peers(only(to), lack);
}

void forward_body(const peers::Context& context, peers::Post& post, const Body& body,
                  ReplicaSet to) {
  send_ranges(post, body, to, body.content.coverage().held({wire::kEverything}), false,
              context.now);
}

}  // namespace tessera::bodies
