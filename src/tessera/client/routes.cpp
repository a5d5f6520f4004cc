#include "tessera/client/routes.h"

#include "tessera/config/error.h"

namespace tessera::client {
namespace {

// Bounds one poll, so that a flood of replies cannot starve sending.
constexpr size_t kReadsPerPoll = 8;
constexpr Duration kRefreshGap = 1s;
constexpr Duration kStrangerRemembered = 30s;

}  // namespace

net::Endpoint Routes::open_endpoint() {
  const Options& options = options_;
  const bool sale = options.role == KeyKind::kSale;
  if (!sale && options.role != KeyKind::kOperator) {
    throw config::Error("a client's role is sale or operator");
  }
  if (!(sale ? options.keys.sale : options.keys.operators)) {
    throw config::Error("the client has no key for its role");
  }
  return {{options.cluster.id, options.keys},
          {.max_datagram_bytes = options.cluster.settings.max_datagram_bytes,
           .accepts = {sale ? KeyKind::kSaleReply : KeyKind::kOperatorReply},
           .loss = options.loss,
           .on_stranger = [this](const net::Stranger& met) {
             stranger_ = met;
             stranger_heard_ = net::now();
           }}};
}

class Routes::Route final : public Network {
 public:
  Route(Routes& routes, GroupId group)
      : endpoint_(routes.endpoint_),
        group_(group),
        directory_(routes.atlas_, group),
        datagram_bytes_(routes.datagram_bytes(group)),
        channel_({endpoint_.run(), routes.uid_, routes.options_.role},
                 routes.options_.cluster.settings, routes.atlas_.group(group).names.size(),
                 directory_, *this) {}

  void send(std::span<const Address> to, KeyKind key, ByteView head, ByteView tail) override {
    endpoint_.send(group_, to, key, head, tail);
  }

  [[nodiscard]] size_t datagram_bytes() const override { return datagram_bytes_; }
  void set_datagram_bytes(size_t bytes) { datagram_bytes_ = bytes; }

  channel::Channel& channel() { return channel_; }

 private:
  net::Endpoint& endpoint_;
  GroupId group_;
  net::GroupDirectory directory_;
  size_t datagram_bytes_;
  channel::Channel channel_;
};

Routes::Routes(Options options)
    : options_(std::move(options)),
      uid_(options_.uid.value_or(config::random_uid())),
      atlas_(options_.cluster, {.file = options_.cluster_file}),
      endpoint_(open_endpoint()) {
  atlas_.await_names();
}

Routes::~Routes() = default;

void Routes::follow_changes(Instant now) {
  if (now >= refresh_due_) {
    atlas_.refresh();
    refresh_due_ = now + kRefreshGap;
  }
  for (size_t group = 0; group < routes_.size(); ++group) {
    if (routes_[group]) routes_[group]->set_datagram_bytes(datagram_bytes(group));
  }
  path_changes_ = endpoint_.path_changes();
}

GroupId Routes::group_count() {
  atlas_.refresh();
  return atlas_.group_count();
}

channel::Channel* Routes::find(GroupId group) {
  if (group < routes_.size() && routes_[group]) return &routes_[group]->channel();
  if (group >= atlas_.group_count() && group >= group_count()) return nullptr;
  if (group >= routes_.size()) routes_.resize(group + 1);
  routes_[group] = std::make_unique<Route>(*this, group);
  return &routes_[group]->channel();
}

size_t Routes::datagram_bytes(GroupId group) {
  return std::clamp(endpoint_.datagram_bytes(atlas_.addresses(group)), kMinDatagramBytes,
                    options_.cluster.settings.max_datagram_bytes);
}

std::string Routes::explain_silence(GroupId group) {
  if (stranger_heard_ > net::now() - kStrangerRemembered) return net::describe(stranger_);
  std::string problems;
  for (const std::string& name : atlas_.group(group).names) {
    const std::string problem = atlas_.problem_with(name);
    problems += problems.empty() || problem.empty() ? problem : "; " + problem;
  }
  return problems;
}

Instant Routes::poll(bool readable) {
  Instant now = net::now();
  Instant next = kNever;
  if (readable) {
    const bool more = endpoint_.receive(kReadsPerPoll, [&](GroupId group, const Datagram& in) {
      if (group < routes_.size() && routes_[group]) routes_[group]->channel().on_datagram(in, now);
    });
    now = net::now();
    if (more) next = now;
  }
  if (now >= refresh_due_ || path_changes_ != endpoint_.path_changes()) follow_changes(now);
  // By number, because a callback may add a route.
  for (size_t group = 0; group < routes_.size(); ++group) {
    if (routes_[group]) next = std::min(next, routes_[group]->channel().poll(now));
  }
  endpoint_.flush();
  return next;
}

void Routes::close() {
  for (const auto& route : routes_) {
    if (route) route->channel().close();
  }
}

channel::Traffic Routes::traffic() const {
  channel::Traffic sum;
  for (const auto& route : routes_) {
    if (route) sum += route->channel().traffic();
  }
  return sum;
}

}  // namespace tessera::client
