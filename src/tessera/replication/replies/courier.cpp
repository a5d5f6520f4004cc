#include "tessera/replication/replies/courier.h"

#include "tessera/base/hooks.h"

namespace tessera::replies {
namespace {

// Further ones are not started, and the client asks again.
constexpr size_t kMaxSecondParcels = 4096;
// A client's path may carry smaller datagrams than the peers' do. A parcel of one piece then goes
// in slices, and is lost with any of them, so it must fit a short queue.
constexpr size_t kMaxPieceBytes = 16 * kKiB;

}  // namespace

class Courier::SecondParcel final : public Job {
 public:
  SecondParcel(Courier& courier, const wire::BodyRef& ref, bodies::BodyPtr body,
               std::optional<Stamp> read_at, Answers answers)
      : courier_(courier),
        ref_(ref),
        body_(std::move(body)),
        read_at_(read_at),
        answers_(std::move(answers)) {}

  [[nodiscard]] bool needs_service() const override { return read_at_.has_value(); }
  bool run(Service& service) override {
    if (read_at_) {
      run_reads(service, body_->content.core(), ref_.origin.from_operator, *read_at_, answers_);
    }
    return !answers_.late.empty();
  }
  void fetch() override { answers_.fetch(); }
  void finish() override {
    courier_.preparing_.erase(ref_.key);
    courier_.send(ref_, *body_, answers_.parcel, {});
  }

 private:
  Courier& courier_;
  wire::BodyRef ref_;
  bodies::BodyPtr body_;
  std::optional<Stamp> read_at_;
  Answers answers_;
};

void Courier::deliver(const wire::BodyRef& ref, const bodies::BodyPtr& body, BodyAnswers& answers,
                      const Stages& inside) {
  Answers later{.late = answers.writes.late};
  const bool reads_left = answers.has_reads && !answers.reads;
  const std::optional<Stamp> read_at = reads_left ? state_stamp_() : std::nullopt;
  if (answers.has_reads && answers.reads) {
    append(answers.reads->parcel, answers.writes.parcel);
    send(ref, *body, answers.reads->parcel, inside);
    std::ranges::move(answers.reads->late, std::back_inserter(later.late));
    answers.reads.reset();
  } else {
    send(ref, *body, answers.writes.parcel, inside);
  }
  if ((later.late.empty() && !reads_left) || prepares(ref.key)) return;
  if ((reads_left && !read_at) || preparing_.size() >= kMaxSecondParcels) {
    // Other clients probe other replicas, but a relay's have only their relay to ask.
    if (relay_.packed_here(ref)) give_up(ref);
    return;
  }
  if (read_at) TESSERA_MARK("read run afresh");
  preparing_.insert(ref.key);
  machine_.submit(std::make_unique<SecondParcel>(*this, ref, body, read_at, std::move(later)));
}

void Courier::give_up(const wire::BodyRef& ref) {
  if (relay_.packed_here(ref)) return relay_.give_up(ref.key.id.sequence);
  post_.to_client(ref.origin, ref.key.id.run, wire::BodyGone{ref.key.id.sequence});
}

void Courier::send(const wire::BodyRef& ref, const bodies::Body& body, ByteView parcel,
                   const Stages& inside) {
  if (!relay_.packed_here(ref)) return send_to(ref.key.id, ref.origin, parcel, inside);
  relay_.split(ref.key.id.sequence, parcel, [&](const Relay::Part& part, ByteView its_own) {
    Stages from_arrival = inside;
    from_arrival[Stage::kEntry] += std::max(body.first_seen - part.arrived, 0us).count();
    send_to(part.id, part.origin, its_own, from_arrival);
  });
}

size_t Courier::piece_bytes() const { return std::min(post_.parcel_room(), kMaxPieceBytes); }

void Courier::send_to(const wire::BodyId& id, const wire::Origin& origin, ByteView parcel,
                      const Stages& inside) {
  const wire::BodyKey key{id, parcel.size() > piece_bytes() ? digest_of(parcel) : Digest{}};
  send_ranges(key, origin, parcel, wire::clip({wire::kEverything}, parcel.size()), inside);
  if (parcel.size() > piece_bytes()) kept_.add(key, parcel);
}

void Courier::send_ranges(const wire::BodyKey& key, const wire::Origin& origin, ByteView parcel,
                          const wire::Ranges& ranges, const Stages& inside) {
  const auto total = static_cast<uint32_t>(parcel.size());
  const auto digest = key.digest == Digest{} ? std::nullopt : std::optional(key.digest);
  const size_t room =
      digest ? std::min(piece_bytes(), post_.parcel_room(origin, key.id.run)) : piece_bytes();
  wire::for_each_piece(ranges, room, wire::kBurstBytes, [&](wire::Range range, bool last) {
    post_.to_client(origin, key.id.run,
                    wire::ParcelPiece{key.id.sequence, digest, total, range.begin, last, inside},
                    wire::slice(parcel, range));
  });
}

void Courier::on_parcel_ask(Run run, const wire::Origin& origin, const wire::ParcelAsk& ask,
                            Instant now) {
  const wire::BodyKey key{{run, ask.sequence}, ask.digest};
  const ByteView parcel = kept_.pull(key, ask.ranges.empty() ? 0 : ask.ranges.back().end, now);
  if (parcel.empty())
    return post_.to_client(origin, run, wire::ParcelGone{ask.sequence, ask.digest});
  TESSERA_MARK("rest of a parcel sent");
  send_ranges(key, origin, parcel, wire::clip(ask.ranges, parcel.size()));
}

}  // namespace tessera::replies
