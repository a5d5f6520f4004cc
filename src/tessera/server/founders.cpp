#include "tessera/server/founders.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "tessera/admin/client.h"
#include "tessera/admin/exchange.h"
#include "tessera/admin/responder.h"
#include "tessera/net/endpoint.h"
#include "tessera/net/poll.h"
#include "tessera/server/recover.h"

namespace tessera::server {
namespace {

// A founder that leaves is silent while it lays out its log, and whoever then hears of the first
// election has to rejoin. So it stays until each of the others has asked, or for this long.
constexpr Duration kLongestLinger = 1s;
constexpr Duration kFirstReport = 1s;
constexpr Duration kReportPeriod = 10s;

// It speaks the operator protocol, which replicas of every release answer, and whose answers name
// the asker's run, so that none can be left over from an earlier founding.
class RollCall final : private Network {
 public:
  explicit RollCall(const Options& options)
      : options_(options),
        founding_term_(founding_term(options)),
        data_(open(options.listen, KeyKind::kOperatorReply)),
        control_(open(control_of(options.listen), KeyKind::kOperator)),
        responder_(options.replica, data_.run(), *this, std::bind_front(&RollCall::answer, this)),
        unheard_(first_replicas(options.peers().size()) & ~only(options.replica)),
        unanswered_(unheard_) {
    for (size_t id = 0; id < options.peers().size(); ++id) {
      calls_.emplace_back(id, id, admin::GetStatus{});
    }
  }

  std::string run(int stop_fd) {
    std::array<pollfd, 3> inputs{
        {{stop_fd, POLLIN}, {data_.socket().fd(), POLLIN}, {control_.socket().fd(), POLLIN}}};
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
      net::wait(inputs, ask_at);
      if (inputs[0].revents != 0) throw StoppedWaiting();
      data_.receive(1, [this](GroupId /*group*/, const Datagram& in) { on_answer(in); });
      control_.receive(1, [this](GroupId /*group*/, const Datagram& in) { on_ask(in); });
      data_.flush();
    }
    return history_;
  }

 private:
  [[nodiscard]] net::Endpoint open(Address local, KeyKind key) const {
    return {{options_.cluster.id, options_.keys},
            {.local = local, .accepts = {key}, .only_group = options_.group}};
  }

  void send(std::span<const Address> to, KeyKind key, ByteView head, ByteView tail) override {
    data_.send(options_.group, to, key, head, tail);
  }

  void ask() {
    for (size_t id = 0; id < calls_.size(); ++id) {
      const Address to = control_of(options_.peers()[id]);
      if (contains(unheard_, id)) send({&to, 1}, KeyKind::kOperator, calls_[id].ask(), {});
    }
    data_.flush();
  }

  void on_answer(const Datagram& datagram) {
    const auto part = admin::unwrap<admin::Part>(datagram.message);
    if (!part || part->caller != data_.run() || part->call >= calls_.size()) return;
    const auto id = static_cast<ReplicaId>(part->call);
    calls_[id].on_part(*part);
    const auto& answer = calls_[id].answer();
    const auto status =
        answer && answer->value ? decode<admin::Status>(*answer->value) : std::nullopt;
    if (!status) return;
    unheard_ &= ~only(id);
    if (status->report.term > founding_term_) {
      history_ =
          fmt::format("the directory is unused, but the group is not: replica {} is in term {}", id,
                      static_cast<uint64_t>(status->report.term));
    }
  }

  void on_ask(const Datagram& datagram) {
    responder_.on_datagram(datagram, net::now());
    for (size_t id = 0; id < calls_.size(); ++id) {
      if (datagram.from == options_.peers()[id]) unanswered_ &= ~only(id);
    }
  }

  void answer(const admin::Request& request, const admin::Responder::Respond& respond) const {
    if (!std::holds_alternative<admin::GetStatus>(request)) {
      return respond({.error = "it is waiting for the group's other founders"});
    }
    const replica::Report report{.term = founding_term_,
                                 .membership = founding_membership(options_.peers().size())};
    respond({.value = encode(admin::Status{data_.run(), Incarnation::kFounder, report})});
  }

  void report() const {
    std::vector<std::string> names;
    for (size_t id = 0; id < calls_.size(); ++id) {
      if (contains(unheard_, id))
        names.push_back(options_.cluster.groups[options_.group].names[id]);
    }
    spdlog::warn("a new group begins once all its replicas have started: waiting for {}",
                 fmt::join(names, ", "));
  }

  const Options& options_;
  Term founding_term_;
  net::Endpoint data_;
  net::Endpoint control_;
  admin::Responder responder_;
  std::vector<admin::Exchange> calls_;  // By replica.
  ReplicaSet unheard_;
  ReplicaSet unanswered_;
  std::string history_;
};

}  // namespace

std::string find_history(const Options& options, int stop_fd) {
  try {
    return RollCall(options).run(stop_fd);
  } catch (const MustRejoin& reason) {
    return reason.what();
  } catch (const store::Damaged& damage) {
    return damage.what();
  }
}

}  // namespace tessera::server
