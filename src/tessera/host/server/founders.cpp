#include "tessera/host/server/founders.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "tessera/host/admin/client.h"
#include "tessera/host/admin/exchange.h"
#include "tessera/host/admin/responder.h"
#include "tessera/host/net/poll.h"
#include "tessera/host/server/hold.h"
#include "tessera/host/server/recover.h"
#include "tessera/replication/recovery/holder.h"

namespace tessera::server {
namespace {

// A founder that leaves is silent while it lays out its log, and whoever then hears of the first
// election has to rejoin. So it stays until each of the others has asked, or for this long.
constexpr Duration kLongestLinger = 1s;
constexpr Duration kFirstReport = 1s;
constexpr Duration kReportPeriod = 10s;

// It speaks the operator protocol, which running replicas answer too, and whose answers name
// the asker's run, so that none can be left over from an earlier founding.
class RollCall {
 public:
  RollCall(const Options& options, Whereabouts& whereabouts, Link& link)
      : options_(options),
        whereabouts_(whereabouts),
        link_(link),
        founding_term_(founding_term(options)),
        responder_(options.replica, link.run(), link, std::bind_front(&RollCall::answer, this)),
        unheard_(first_replicas(options.group_size()) & ~only(options.replica)),
        unanswered_(unheard_) {
    for (size_t id = 0; id < options.group_size(); ++id) {
      calls_.emplace_back(id, id, admin::GetStatus{});
    }
  }

  std::string run(int stop_fd) {
    Instant ask_at{};
    Instant report_at = net::now() + kFirstReport;
    Instant leave_at = kNever;
    while (history_.empty() && (unheard_ | unanswered_) != 0 && net::now() < leave_at) {
      const Instant now = net::now();
      if (unheard_ == 0) leave_at = std::min(leave_at, now + kLongestLinger);
      if (now >= ask_at) {
        ask();
        ask_at = now + admin::Client::kResendAfter;
      }
      if (now >= report_at && unheard_ != 0) {
        report();
        report_at = now + kReportPeriod;
      }
      std::array<pollfd, 3> inputs{{{stop_fd, POLLIN},
                                    {link_.socket(Link::Port::kData).fd(), POLLIN},
                                    {link_.socket(Link::Port::kControl).fd(), POLLIN}}};
      net::wait(inputs, ask_at);
      if (inputs[0].revents != 0) throw StoppedWaiting();
      link_.receive(Link::Port::kData, [this](const Datagram& in) { on_answer(in); });
      link_.receive(Link::Port::kControl, [this](const Datagram& in) { on_ask(in); });
      link_.flush(false);
    }
    return history_;
  }

 private:
  void ask() {
    link_.set_keys(whereabouts_.keys());
    link_.follow(whereabouts_.binding());
    peers_ = whereabouts_.addresses();
    for (size_t id = 0; id < calls_.size(); ++id) {
      // Also those that have answered: a majority of them may begin without the rest.
      if (id == options_.replica || peers_[id] == Address{}) continue;
      const Address to = control_of(peers_[id]);
      link_.send({&to, 1}, KeyKind::kOperator, calls_[id].ask(), {});
    }
    link_.flush(false);
  }

  void on_answer(const Datagram& datagram) {
    if (datagram.key != KeyKind::kOperatorReply) return;
    const auto part = admin::unwrap<admin::Part>(datagram.message);
    if (!part || part->caller != link_.run() || part->call >= calls_.size()) return;
    const auto id = static_cast<ReplicaId>(part->call);
    calls_[id].on_part(*part);
    const auto& answer = calls_[id].answer();
    const auto status =
        answer && answer->value ? decode<admin::Status>(*answer->value) : std::nullopt;
    if (!status) return;
    calls_[id] = {id, id, admin::GetStatus{}};
    // Once all have been found unused, any election is one that this founder may join.
    if (unheard_ == 0) return;
    if (status->incarnation == Incarnation::kFounder) {
      unheard_ &= ~only(id);
    } else {  // It has forgotten what it saw, so its term means nothing until it hears a leader.
      rejoining_ |= only(id);
    }
    if (status->report.term > founding_term_) {
      history_ =
          fmt::format("the directory is unused, but the group is not: replica {} is in term {}", id,
                      static_cast<uint64_t>(status->report.term));
    }
  }

  void on_ask(const Datagram& datagram) {
    if (datagram.key != KeyKind::kOperator) return;
    responder_.on_datagram(datagram, net::now());
    for (size_t id = 0; id < calls_.size(); ++id) {
      if (datagram.from == peers_[id]) unanswered_ &= ~only(id);
    }
  }

  void answer(const admin::Request& request, const admin::Responder::Respond& respond) const {
    if (const auto* call = std::get_if<recovery::Call>(&request)) {
      if (auto charter = recovery::stops_replica(*call, {})) throw MustHold(std::move(*charter));
      return respond({encode(recovery::Holding{.place = options_.replica,
                                               .incarnation = Incarnation::kFounder,
                                               .has_set_aside = founding_term_ > Term{},
                                               .doubt = "it has not run here"})});
    }
    if (!std::holds_alternative<admin::GetStatus>(request)) {
      return respond({.error = "it is waiting for the group's other founders"});
    }
    const replica::Report report{.term = founding_term_,
                                 .membership = founding_membership(options_.group_size()),
                                 .clock = net::wall_clock(),
                                 .newest_format = kLogFormat};
    respond({.value = encode(admin::Status{.run = link_.run(),
                                           .incarnation = Incarnation::kFounder,
                                           .report = report,
                                           .build = options_.build,
                                           .founding = true,
                                           .unresolved = whereabouts_.unresolved(report.membership),
                                           .keys = link_.key_statuses()})});
  }

  void report() const {
    std::vector<std::string> names;
    for (size_t id = 0; id < calls_.size(); ++id) {
      if (contains(unheard_, id)) names.push_back(whereabouts_.name_of(id));
    }
    spdlog::warn("a new group begins once all its replicas have started: waiting for {}",
                 fmt::join(names, ", "));
    for (size_t id = 0; id < calls_.size(); ++id) {
      if (!contains(unheard_ & rejoining_, id)) continue;
      spdlog::warn(
          "{} is rejoining, and cannot say whether the group is new. If the group has sold, "
          "start the replicas that have its data, or use `tessera recover`. If it has never run, "
          "found it anew",
          whereabouts_.name_of(id));
    }
    for (const std::string& problem : whereabouts_.unresolved(founding_membership(calls_.size()))) {
      spdlog::warn("{}", problem);
    }
  }

  const Options& options_;
  Whereabouts& whereabouts_;
  Link& link_;
  Term founding_term_;
  admin::Responder responder_;
  std::vector<admin::Exchange> calls_;  // By replica.
  std::vector<Address> peers_ = whereabouts_.addresses();
  ReplicaSet unheard_;
  ReplicaSet unanswered_;
  ReplicaSet rejoining_ = 0;
  std::string history_;
};

}  // namespace

std::string find_history(const Options& options, Whereabouts& whereabouts, Link& link,
                         int stop_fd) {
  try {
    return RollCall(options, whereabouts, link).run(stop_fd);
  } catch (const MustRejoin& reason) {
    return reason.what();
  } catch (const state::Damaged& damage) {
    return damage.what();
  }
}

}  // namespace tessera::server
