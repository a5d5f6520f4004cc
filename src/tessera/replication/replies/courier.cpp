#include "tessera/replication/replies/courier.h"

#include "tessera/base/hooks.h"

namespace tessera::replies {
namespace {

// A client's path may carry smaller datagrams than the peers' do. A parcel of one piece then goes
// in slices, and is lost with any of them, so it must fit a short queue.
constexpr size_t kMaxPieceBytes = 16 * kKiB;

}  // namespace

class Courier::Rereading final : public Job {
 public:
  Rereading(Courier& courier, Errand errand, Stamp stamp)
      : courier_(courier),
        errand_(std::move(errand)),
        stamp_(stamp),
        format_(courier.context_.format) {}

  bool run(Service& service) override {
    run_reads(service, errand_.body->content.core(), errand_.ref.origin.from_operator, stamp_,
              format_, errand_.answers);
    return false;
  }
  void fetch() override {}
  void finish() override {
    courier_.send(errand_.ref, *errand_.body, errand_.answers.format, errand_.answers.parcel, {});
    courier_.go_on(std::move(errand_));
    courier_.rereads_.on_finished();
  }

 private:
  Courier& courier_;
  Errand errand_;
  Stamp stamp_;
  uint8_t format_;
};

class Courier::Fetching final : public Job {
 public:
  Fetching(Courier& courier, Errand errand)
      : courier_(courier), errand_(std::move(errand)), sent_(errand_.answers.parcel.size()) {}

  [[nodiscard]] bool needs_service() const override { return false; }
  bool run(Service& /*service*/) override { return true; }
  void fetch() override { errand_.answers.fetch(); }
  void finish() override {
    courier_.send(errand_.ref, *errand_.body, errand_.answers.format,
                  ByteView(errand_.answers.parcel).subspan(sent_), {});
    courier_.go_on(std::move(errand_));
    courier_.fetches_.on_finished();
  }

 private:
  Courier& courier_;
  Errand errand_;
  size_t sent_;
};

Courier::Courier(peers::Context& context, peers::Post& post, Relay& relay, Machine& machine,
                 std::function<std::optional<Stamp>()> state_stamp)
    : context_(context),
      post_(post),
      relay_(relay),
      machine_(machine),
      state_stamp_(std::move(state_stamp)),
      rereads_(context, std::bind_front(&Courier::reread, this),
               std::bind_front(&Courier::refuse, this)),
      fetches_(context, std::bind_front(&Courier::fetch, this),
               std::bind_front(&Courier::refuse, this)) {}

void Courier::deliver(const wire::BodyRef& ref, const bodies::BodyPtr& body, BodyAnswers& answers,
                      bool owed, const Stages& inside) {
  const bool reads_left = answers.has_reads && !answers.reads;
  const uint8_t format = answers.writes.format;
  Answers rest;
  if (answers.has_reads && answers.reads) {
    rest = *std::exchange(answers.reads, {});
    const size_t of_reads = rest.parcel.size();
    append(rest.parcel, answers.writes.parcel);
    send(ref, *body, format, rest.parcel, inside);
    rest.parcel.resize(of_reads);
  } else {
    send(ref, *body, format, answers.writes.parcel, inside);
  }
  if ((rest.late.empty() && answers.writes.late.empty() && !reads_left) || prepares(ref.key))
    return;
  if (const ByteView made = made_.pull(ref.key, ref.origin.from_operator, SIZE_MAX, context_.now);
      !made.empty() && !owed) {
    TESSERA_MARK("late answers sent again");
    return send(ref, *body, format, made, {});
  }
  std::ranges::copy(answers.writes.late, std::inserter(rest.late, rest.late.begin()));
  rest.format = format;
  preparing_.insert(ref.key);
  Errand errand{ref, body, std::move(rest), owed};
  reads_left ? rereads_.add(std::move(errand)) : go_on(std::move(errand));
}

bool Courier::reread(Errand& errand) {
  const std::optional<Stamp> stamp = state_stamp_();
  if (!stamp) return false;
  TESSERA_MARK("read run afresh");
  machine_.submit(std::make_unique<Rereading>(*this, std::move(errand), *stamp));
  return true;
}

bool Courier::fetch(Errand& errand) {
  context_.counters.answers_fetched += errand.answers.late.size();
  machine_.submit(std::make_unique<Fetching>(*this, std::move(errand)));
  return true;
}

void Courier::go_on(Errand errand) {
  if (!errand.answers.late.empty()) {
    return errand.owed ? fetches_.add(std::move(errand)) : fetches_.add_spare(std::move(errand));
  }
  preparing_.erase(errand.ref.key);
  made_.add(errand.ref.key, errand.ref.origin.from_operator, errand.answers.parcel);
}

// A stand-in says nothing, since the replier may yet answer.
void Courier::refuse(const Errand& errand) {
  preparing_.erase(errand.ref.key);
  if (!errand.owed) return;
  TESSERA_MARK("late answers refused");
  context_.counters.fetches_refused += errand.answers.late.size();
  Bytes parcel;
  for (const auto& [request, unused] : errand.answers.late) {
    Writer(parcel).put(wire::ParcelAnswer::no_time_for(request));
  }
  send(errand.ref, *errand.body, errand.answers.format, parcel, {});
}

void Courier::poll() {
  rereads_.poll();
  fetches_.poll();
}

void Courier::give_up(const wire::BodyRef& ref) {
  if (relay_.packed_here(ref)) return relay_.give_up(ref.key.id.sequence);
  post_.to_client(ref.origin, ref.key.id.run, wire::BodyGone{ref.key.id.sequence});
}

void Courier::send(const wire::BodyRef& ref, const bodies::Body& body, uint8_t format,
                   ByteView parcel, const Stages& inside) {
  wire::ParcelPiece head{
      .sequence = ref.key.id.sequence, .body = wire::name_of(ref.key.digest), .format = format};
  head.set_inside(inside);
  if (!relay_.packed_here(ref)) return send_to(ref.key.id.run, ref.origin, head, parcel);
  relay_.split(ref.key.id.sequence, parcel, [&](const Relay::Part& part, ByteView its_own) {
    head.sequence = part.id.sequence;
    head.body = part.name;
    head.inside_us[static_cast<size_t>(Stage::kEntry)] =
        inside[Stage::kEntry] + std::max(body.first_seen - part.arrived, 0us).count();
    send_to(part.id.run, part.origin, head, its_own);
  });
}

size_t Courier::piece_bytes() const { return std::min(post_.parcel_room(), kMaxPieceBytes); }

void Courier::send_to(Run run, const wire::Origin& origin, wire::ParcelPiece head,
                      ByteView parcel) {
  if (parcel.size() > piece_bytes()) head.digest = digest_of(parcel);
  send_ranges(run, origin, head, parcel, wire::clip({wire::kEverything}, parcel.size()));
  if (head.digest) kept_.add({{run, head.sequence}, *head.digest}, origin.from_operator, parcel);
}

void Courier::send_ranges(Run run, const wire::Origin& origin, wire::ParcelPiece head,
                          ByteView parcel, const wire::Ranges& ranges) {
  head.total = static_cast<uint32_t>(parcel.size());
  const size_t room =
      head.digest ? std::min(piece_bytes(), post_.parcel_room(origin, run)) : piece_bytes();
  wire::for_each_piece(ranges, room, wire::kBurstBytes, [&](wire::Range range, bool last) {
    head.offset = range.begin;
    head.last = last;
    post_.to_client(origin, run, head, wire::slice(parcel, range));
  });
}

void Courier::on_parcel_ask(Run run, const wire::Origin& origin, const wire::ParcelAsk& ask,
                            Instant now) {
  const wire::BodyKey key{{run, ask.sequence}, ask.digest};
  const ByteView parcel =
      kept_.pull(key, origin.from_operator, ask.ranges.empty() ? 0 : ask.ranges.back().end, now);
  if (parcel.empty())
    return post_.to_client(origin, run, wire::ParcelGone{ask.sequence, ask.digest});
  TESSERA_MARK("rest of a parcel sent");
  send_ranges(run, origin, {.sequence = ask.sequence, .digest = ask.digest, .body = ask.body},
              parcel, wire::clip(ask.ranges, parcel.size()));
}

}  // namespace tessera::replies
