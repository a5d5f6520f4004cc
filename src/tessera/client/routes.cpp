#include "tessera/client/routes.h"

#include "tessera/config/error.h"
#include "tessera/net/directory.h"

namespace tessera::client {
namespace {

// Bounds one poll, so that a flood of replies cannot starve sending.
constexpr size_t kReadsPerPoll = 8;

net::Endpoint open_endpoint(const Options& options) {
  const bool sale = options.role == KeyKind::kSale;
  if (!sale && options.role != KeyKind::kOperator) {
    throw config::Error("a client's role is sale or operator");
  }
  if (!(sale ? options.keys.sale : options.keys.operators)) {
    throw config::Error("the client has no key for its role");
  }
  return {
      {options.cluster.id, options.keys},
      {.accepts = {sale ? KeyKind::kSaleReply : KeyKind::kOperatorReply}, .loss = options.loss}};
}

}  // namespace

class Routes::Route final : public Network {
 public:
  Route(Routes& routes, GroupId group, const Settings& settings)
      : endpoint_(routes.endpoint_),
        group_(group),
        directory_(routes.options_.cluster.groups[group]),
        channel_({endpoint_.run(), routes.uid_, routes.options_.role}, settings,
                 routes.options_.cluster.groups[group].names.size(), directory_, *this) {}

  void send(std::span<const Address> to, KeyKind key, ByteView head, ByteView tail) override {
    endpoint_.send(group_, to, key, head, tail);
  }

  channel::Channel& channel() { return channel_; }

 private:
  net::Endpoint& endpoint_;
  GroupId group_;
  net::GroupDirectory directory_;
  channel::Channel channel_;
};

Routes::Routes(Options options)
    : options_(std::move(options)),
      uid_(options_.uid.value_or(config::random_uid())),
      endpoint_(open_endpoint(options_)) {}

Routes::~Routes() = default;

void Routes::learn_added_groups() {
  std::error_code missing;
  const auto written_at = std::filesystem::last_write_time(options_.cluster_file, missing);
  if (missing || file_read_at_ == written_at) return;
  try {
    const config::Cluster fresh = config::load_cluster(options_.cluster_file);
    file_read_at_ = written_at;
    std::vector<config::Group>& groups = options_.cluster.groups;
    while (fresh.id == options_.cluster.id && groups.size() < fresh.groups.size()) {
      groups.push_back(fresh.groups[groups.size()]);
    }
  } catch (const config::Error&) {
    // A file that is being edited must not stop the sales in the groups that are known.
  }
}

GroupId Routes::group_count() {
  learn_added_groups();
  return options_.cluster.groups.size();
}

channel::Channel* Routes::find(GroupId group) {
  if (group >= options_.cluster.groups.size() && group >= group_count()) return nullptr;
  if (group >= routes_.size()) routes_.resize(group + 1);
  if (!routes_[group]) {
    Settings settings = options_.cluster.settings;
    settings.max_datagram_bytes = datagram_bytes(group);
    routes_[group] = std::make_unique<Route>(*this, group, settings);
  }
  return &routes_[group]->channel();
}

size_t Routes::datagram_bytes(GroupId group) const {
  return net::path_datagram_bytes(options_.cluster.groups.at(group).replicas,
                                  options_.cluster.settings.max_datagram_bytes);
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
