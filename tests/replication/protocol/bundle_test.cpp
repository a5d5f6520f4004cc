#include <random>

#include "replication/protocol/bench_top.h"

namespace tessera {
namespace {

class Bundles : public BenchTop {
 protected:
  static constexpr uint32_t kRoom = 30;  // So a core has several pieces, and one has both parts.

  static wire::BodyPiece head_of(const MadeBody& body) {
    const auto& [key, origin, shape] = body.ref;
    return {key.id.sequence, key.digest, shape.core_size, shape.extra_size, 0, shape.keepers};
  }

  static Bytes message_of(wire::BodyPiece piece, const MadeBody& body, uint32_t offset) {
    piece.offset = offset;
    Bytes message = encode(wire::ToReplica(piece));
    tessera::append(message, bytes_at(body, offset));
    return message;
  }

  static ByteView bytes_at(const MadeBody& body, uint32_t offset) {
    return ByteView(body.bytes)
        .subspan(offset, std::min<size_t>(kRoom, body.bytes.size() - offset));
  }

  // All that the rest of a replica can learn of the body.
  static auto state_of(const bodies::Body& body) {
    const bodies::Content& content = body.content;
    Bytes held;
    for (const wire::Range range : content.coverage().held(
             {{0, body.ref.shape.core_size}, {body.ref.shape.core_size, body.ref.shape.size()}})) {
      tessera::append(held, encode(range));
      tessera::append(held, content.bytes(body.ref.shape, range));
    }
    return std::tuple(held, content.has_core(), content.has_extra(), body.queued, body.from_client);
  }
};

TEST_F(Bundles, HaveTheEffectOfTheirPieces) {
  bodies::Pool other_pool(context);
  bodies::Repair other_repair(context, roster, post, other_pool);
  bodies::Intake other_intake(context, other_pool, other_repair);
  std::mt19937 random(1);
  size_t whole = 0;
  size_t suspected = 0;
  for (uint64_t sequence = 1; sequence <= 1000; ++sequence) {
    const MadeBody body = make_body(sequence, std::string(random() % 200, 'a' + sequence % 26));
    const auto& [key, origin, shape] = body.ref;
    wire::BodyPiece piece = head_of(body);
    if (random() % 3 == 0) {  // An entry and a repair were first.
      const uint32_t offset = random() % shape.size();
      for (bodies::Pool* one : {&pool, &other_pool}) {
        const bodies::BodyPtr named = one->name(body.ref, Index{sequence});
        named->extra_wanted_until = kNever;
        one->fill(named, offset, bytes_at(body, offset));
      }
    }
    std::optional<bodies::Bundle> bundle = bodies::Bundle::begin(message_of(piece, body, 0));
    ASSERT_TRUE(bundle);
    intake.on_piece(key.id.run, origin, piece, bytes_at(body, 0));
    for (piece.offset = kRoom; piece.offset < shape.size(); piece.offset += kRoom) {
      if (random() % 8 == 0) continue;
      ASSERT_TRUE(bundle->add(message_of(piece, body, piece.offset)));
      intake.on_piece(key.id.run, origin, piece, bytes_at(body, piece.offset));
    }
    other_intake.on_bundle(key.id.run, origin, *bundle);

    const bodies::Body& by_pieces = *pool.find(key);
    const bodies::Body& by_bundle = *other_pool.find(key);
    ASSERT_EQ(state_of(by_bundle), state_of(by_pieces)) << sequence;
    if (by_pieces.content.has_extra()) {
      ++whole;
      continue;
    }
    ASSERT_TRUE(by_bundle.search.listed) << sequence;
    ASSERT_EQ(by_bundle.search.due, by_pieces.search.due) << sequence;
    suspected += by_bundle.search.on_suspicion ? 1 : 0;
  }
  EXPECT_GT(whole, 300);
  EXPECT_GT(suspected, 30);
  EXPECT_EQ(context.counters.malformed, 0);
}

TEST_F(Bundles, DropBytesThatDoNotMatch) {
  for (const uint64_t sequence : {1, 2}) {
    MadeBody body = make_body(sequence, std::string(100, 'x'));
    (sequence == 1 ? body.bytes[3] : body.bytes.back()) ^= 1;
    std::optional<bodies::Bundle> bundle =
        bodies::Bundle::begin(message_of(head_of(body), body, 0));
    for (uint32_t offset = kRoom; offset < body.bytes.size(); offset += kRoom)
      ASSERT_TRUE(bundle->add(message_of(head_of(body), body, offset)));
    intake.on_bundle(body.ref.key.id.run, body.ref.origin, *bundle);
    EXPECT_EQ(pool.find(body.ref.key)->content.has_core(), sequence == 2);
    EXPECT_FALSE(pool.find(body.ref.key)->content.has_extra());
    EXPECT_EQ(pool.next_to_order(), nullptr);
    EXPECT_EQ(context.counters.malformed, sequence);
  }
}

TEST_F(Bundles, TakeNothingThatIsNotOfTheirBody) {
  const MadeBody body = make_body(1, std::string(100, 'x'));
  const auto changed = [&](uint32_t offset, auto change) {
    wire::BodyPiece piece = head_of(body);
    change(piece);
    return message_of(piece, body, offset);
  };
  const auto resent = [](wire::BodyPiece& piece) { piece.flags |= wire::BodyPiece::kResent; };
  const auto huge = [](wire::BodyPiece& piece) { piece.extra_size = 200 * kKiB; };
  const Bytes probe = encode(wire::ToReplica(wire::Probe{}));
  for (const Bytes& message : {Bytes(), probe, message_of(head_of(body), body, kRoom),
                               changed(0, resent), changed(0, huge)}) {
    EXPECT_FALSE(bodies::Bundle::begin(message));
  }

  std::optional<bodies::Bundle> bundle = bodies::Bundle::begin(message_of(head_of(body), body, 0));
  Bytes too_long = message_of(head_of(body), body, kRoom);
  too_long.resize(kKiB);
  for (const Bytes& message :
       {Bytes(), probe, too_long, changed(kRoom, resent), changed(kRoom, huge),
        changed(kRoom, [](wire::BodyPiece& piece) { ++piece.sequence; }),
        changed(kRoom, [](wire::BodyPiece& piece) { ++piece.digest.words[2]; })}) {
    EXPECT_FALSE(bundle->add(message));
  }
  EXPECT_EQ(bundle->end(), kRoom);
}

}  // namespace
}  // namespace tessera
