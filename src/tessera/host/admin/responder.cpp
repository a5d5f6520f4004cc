#include "tessera/host/admin/responder.h"

namespace tessera::admin {
namespace {

Bytes encode_bounded(const Answered<Bytes>& answer) {
  Bytes encoded = encode(answer.value, answer.error);
  if (encoded.size() <= kMaxAnswerBytes) return encoded;
  return encode_bounded({.error = "the answer is too large to send"});
}

}  // namespace

Responder::Responder(ReplicaId id, Run run, Network& network, Handler handler)
    : id_(id), run_(run), network_(network), handler_(std::move(handler)) {}

void Responder::on_datagram(const Datagram& datagram, Instant now) {
  if (datagram.key != KeyKind::kOperator) return;
  const std::optional<Ask> ask = unwrap<Ask>(datagram.message);
  if (!ask || (ask->to != id_ && ask->to != kNoReplica)) return;
  const CallName name{datagram.run, ask->call};

  if (std::holds_alternative<GetStatus>(ask->request) ||
      std::holds_alternative<ReadBackup>(ask->request)) {
    // These are cheap and change nothing, so a replay does no harm.
    handler_(ask->request, [this, name, to = datagram.from](const Answered<Bytes>& answer) {
      send_answer(name, to, encode_bounded(answer));
    });
  } else if (is_current(ask->ticket, now)) {
    act_once(name, ask->request, datagram.from, now);
  } else {
    const Challenge challenge{name.caller, name.call, {run_, now.time_since_epoch().count()}};
    network_.send({&datagram.from, 1}, KeyKind::kOperatorReply, wrap(challenge), {});
  }
}

bool Responder::is_current(const std::optional<Ticket>& ticket, Instant now) const {
  if (!ticket || ticket->run != run_) return false;
  const Instant issued{Duration{ticket->issued_us}};
  return issued <= now && issued > now - kTicketLife;
}

void Responder::act_once(CallName name, const Request& request, Address from, Instant now) {
  if (const auto known = calls_.find(name); known != calls_.end()) {
    Call& call = known->second;
    call.last_asked = now;
    if (call.answer) send_answer(name, from, *call.answer);
    return;
  }
  // A call is forgotten only when every ticket that it was asked with has long expired.
  std::erase_if(
      calls_, [now](const auto& entry) { return now - entry.second.last_asked > 2 * kTicketLife; });
  if (calls_.size() >= kMaxRememberedCalls) return;

  calls_.emplace(name, Call{from, now});
  handler_(request, [this, name](const Answered<Bytes>& answer) {
    const auto call = calls_.find(name);
    if (call == calls_.end()) return;
    send_answer(name, call->second.from, call->second.answer.emplace(encode_bounded(answer)));
  });
}

void Responder::send_answer(CallName name, Address to, ByteView answer) {
  Part part{.caller = name.caller,
            .call = name.call,
            .whole = checksum_of(answer),
            .count = static_cast<uint16_t>((answer.size() + kPartBytes - 1) / kPartBytes)};
  for (; !answer.empty(); ++part.number) {
    part.bytes = answer.first(std::min(answer.size(), kPartBytes));
    answer = answer.subspan(part.bytes.size());
    network_.send({&to, 1}, KeyKind::kOperatorReply, wrap(part), {});
  }
}

}  // namespace tessera::admin
