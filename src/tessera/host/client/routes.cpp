#include "tessera/host/client/routes.h"

#include <fmt/format.h>

#include "tessera/host/config/error.h"

namespace tessera::client {
namespace {

// Bounds one poll, so that a flood of replies cannot starve sending.
constexpr size_t kReadsPerPoll = 8;
constexpr Duration kRefreshGap = 1s;
constexpr Duration kStrangerRemembered = 30s;
// It asks one replica this often whether any group has moved, even while it makes no calls.
constexpr Duration kRoundGap = 5s;
// If that one is silent for this long, it asks a whole group.
constexpr Duration kRoundPatience = 1s;
// It asks about a group that shows no leader after the first of these, and then ever more seldom.
constexpr Duration kFirstDoubt = 200ms;
constexpr Duration kLongestDoubtGap = 2s;

std::shared_ptr<net::Gazetteer> gazetteer_of(const Options& options) {
  if (options.gazetteer) return options.gazetteer;
  return std::make_shared<net::Gazetteer>(
      options.cluster_file.empty() ? std::filesystem::path()
                                   : net::Gazetteer::file_for(options.cluster.id, options.role));
}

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
           .on_stranger =
               [this](const net::Stranger& met) {
                 stranger_ = met;
                 stranger_heard_ = net::now();
               },
           .on_generation = [this](auto... /*which*/) { has_new_generation_ = true; }}};
}

class Routes::Route final : public Network, private Directory {
 public:
  Route(Routes& routes, GroupId group, size_t replicas)
      : routes_(routes),
        group_(group),
        replicas_(replicas),
        datagram_bytes_(routes.datagram_bytes(group)),
        channel_({routes.endpoint_.run(), routes.options_.uid.value_or(Uid{}), routes.options_.role,
                  routes.options_.windows},
                 routes.options_.cluster.settings, replicas, *this, *this) {}

  void send(std::span<const Address> to, KeyKind key, ByteView head, ByteView tail) override {
    routes_.endpoint_.send(group_, to, key, head, tail);
    has_sent_ = true;
  }

  void on_leader_heard() { unled_since_ = doubt_due_ = kNever; }
  // Whether it is time to ask if the group has moved. Call it after each turn of the channel.
  bool doubts(Instant now) {
    if (!std::exchange(has_sent_, false)) return false;
    if (unled_since_ == kNever) {
      unled_since_ = now;
      doubt_due_ = now + kFirstDoubt;
    }
    if (now < doubt_due_) return false;
    doubt_due_ = now + std::min(now - unled_since_, kLongestDoubtGap);
    return true;
  }

  [[nodiscard]] size_t datagram_bytes() const override { return datagram_bytes_; }
  void set_datagram_bytes(size_t bytes) { datagram_bytes_ = bytes; }

  channel::Channel& channel() { return channel_; }

  // Returns whether the group is in another generation than at the last call.
  bool follow_generation() {
    const Generation now = routes_.endpoint_.generation(group_);
    if (std::exchange(generation_, now) == now) return false;
    channel_.forget_members();
    // At once, since this process may end before it has asked for the members.
    routes_.gazetteer_->learn({group_, now, founding_membership(replicas_)});
    return true;
  }

  bool retired = false;

 private:
  std::string name_of(ReplicaId id) override {
    const std::vector<std::string> names = routes_.names_of(group_);
    return id < names.size() ? names[id] : std::string();
  }
  Address resolve(const std::string& name) override { return routes_.atlas_.resolve(name); }

  Routes& routes_;
  GroupId group_;
  size_t replicas_;
  size_t datagram_bytes_;
  channel::Channel channel_;
  Generation generation_ = routes_.endpoint_.generation(group_);
  bool has_sent_ = false;
  Instant unled_since_ = kNever;  // Its first send since a replica last named a leader.
  Instant doubt_due_ = kNever;
};

Routes::Routes(Options options, routing::Router::Listener listener)
    : options_(std::move(options)),
      atlas_(options_.cluster, {.file = options_.cluster_file}),
      endpoint_(open_endpoint()),
      gazetteer_(gazetteer_of(options_)),
      round_due_(net::now() + kRoundGap),
      routes_(atlas_.group_count()),
      router_(*this, std::move(listener)) {
  scout_.raise_generations();
  atlas_.await_names();
}

Routes::~Routes() = default;

void Routes::start_new_run() {
  endpoint_.start_new_run();
  for (const auto& route : routes_) {
    if (route) route->channel().start_new_run(endpoint_.run());
  }
}

// Open calls go again at once, under their IDs, since the new generation has none of their bodies.
void Routes::follow_generations() {
  has_new_generation_ = false;
  bool changed = false;
  for (const auto& route : routes_) changed |= route && route->follow_generation();
  if (changed) start_new_run();
}

void Routes::follow_changes(Instant now) {
  if (now >= refresh_due_) {
    has_new_generation_ |= scout_.raise_generations();
    group_count();
    if (keys_.refresh()) endpoint_.set_keys(keys_.keys());
    refresh_due_ = now + kRefreshGap;
  }
  for (size_t group = 0; group < routes_.size(); ++group) {
    if (routes_[group]) routes_[group]->set_datagram_bytes(datagram_bytes(group));
  }
  path_changes_ = endpoint_.path_changes();
}

GroupId Routes::group_count() {
  atlas_.refresh();
  const size_t count = atlas_.group_count();
  routes_.resize(std::max(routes_.size(), count));
  for (size_t group = 0; group < count; ++group) {
    if (routes_[group]) routes_[group]->retired = is_retired(group);
  }
  return count;
}

bool Routes::is_retired(GroupId group) {
  return group != options_.own_group && group < atlas_.group_count() && atlas_.group(group).retired;
}

std::vector<std::string> Routes::names_of(GroupId group) const {
  std::vector<std::string> names;
  if (group < atlas_.group_count()) names = atlas_.group(group).names;
  const auto learnt = learnt_.find(group);
  return gazetteer_->names_given(group,
                                 names.empty() && learnt != learnt_.end() ? learnt->second : names);
}

void Routes::learn(const api::GroupNames& names, bool current) {
  if (names.replicas.empty() || names.replicas.size() > kMaxReplicas) return;
  if (current || !learnt_.contains(names.group)) learnt_[names.group] = names.replicas;
  routes_.resize(std::max<size_t>(routes_.size(), names.group + 1));
}

channel::Channel* Routes::find(GroupId group) {
  if (group < routes_.size() && routes_[group]) {
    return routes_[group]->retired ? nullptr : &routes_[group]->channel();
  }
  if (group >= atlas_.group_count()) group_count();
  const size_t replicas = is_retired(group) ? 0 : names_of(group).size();
  if (replicas == 0) return nullptr;
  routes_[group] = std::make_unique<Route>(*this, group, replicas);
  return &routes_[group]->channel();
}

size_t Routes::datagram_bytes(GroupId group) {
  std::vector<Address> addresses;
  for (const std::string& name : names_of(group)) addresses.push_back(atlas_.resolve(name));
  return std::clamp(endpoint_.datagram_bytes(addresses), kMinDatagramBytes,
                    options_.cluster.settings.max_datagram_bytes);
}

std::string Routes::explain_silence(GroupId group) {
  if (stranger_heard_ > net::now() - kStrangerRemembered) return net::describe(stranger_);
  if (names_of(group).empty() && !is_retired(group)) {
    return fmt::format("this client's cluster file has no group {}, nor has group 0 told of it",
                       group);
  }
  std::string problems = keys_.problem();
  for (const std::string& name : names_of(group)) {
    const std::string problem = atlas_.problem_with(name);
    problems += problems.empty() || problem.empty() ? problem : "; " + problem;
  }
  return problems;
}

Instant Routes::ask_around(Instant now) {
  for (size_t group = 0; group < routes_.size(); ++group) {
    if (!routes_[group] || !routes_[group]->doubts(now)) continue;
    if (group < atlas_.group_count()) scout_.ask_all(group);
    // Two, since a machine may be down.
    for (int asked = 0; asked < 2; ++asked) {
      if (const std::optional<GroupId> other = scout_.next_group(group)) scout_.ask_one(*other);
    }
  }
  if (options_.gazetteer) return kNever;  // Whoever shares it keeps it up to date.
  const bool unanswered = round_began_ != kNever;
  const Instant due = unanswered ? round_began_ + kRoundPatience : round_due_;
  if (now < due) return due;
  if (const std::optional<GroupId> group = scout_.next_group()) {
    unanswered ? scout_.ask_all(*group) : scout_.ask_one(*group);
  }
  round_began_ = unanswered ? kNever : now;
  round_due_ = now + kRoundGap;
  return unanswered ? round_due_ : now + kRoundPatience;
}

Instant Routes::poll(bool readable) {
  Instant now = net::now();
  Instant next = kNever;
  if (readable) {
    const bool more = endpoint_.receive(kReadsPerPoll, [&](GroupId group, const Datagram& in) {
      if (scout_.hear(in)) {
        round_began_ = kNever;
        if (group < routes_.size() && routes_[group]) routes_[group]->on_leader_heard();
      }
      router_.on_datagram(group, in, now);
    });
    now = net::now();
    if (more) next = now;
  }
  if (now >= refresh_due_ || path_changes_ != endpoint_.path_changes()) follow_changes(now);
  if (has_new_generation_) follow_generations();
  if (std::ranges::any_of(
          routes_, [](const auto& route) { return route && route->channel().needs_new_run(); })) {
    start_new_run();
  }
  next = std::min(next, router_.poll(now));
  next = std::min(next, ask_around(now));
  endpoint_.flush();
  return next;
}

channel::Traffic Routes::traffic() const {
  channel::Traffic sum;
  for (const auto& route : routes_) {
    if (route) sum += route->channel().traffic();
  }
  return sum;
}

}  // namespace tessera::client
