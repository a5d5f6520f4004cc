#include "sim/cluster/movers.h"

namespace tessera::sim {

class Movers::Host final : private moves::MoverPorts {
 public:
  Host(Movers& owner, GroupId group, Node& node)
      : owner_(owner),
        cluster_(owner.cluster_),
        group_(group),
        node_(node),
        start_(node.starts()),
        leads_(node.leads()),
        listed_(owner.files_.contains(group) ? owner.files_.at(group) : cluster_.size()),
        caller_(cluster_, node.ip() + Cluster::kMoverOffset, KeyKind::kOperator, listed_,
                [this] { return died() ? kNever : mover_.poll(cluster_.now()); }),
        mover_(group, cluster_.random().next() | 1, leads_ ? Role::kLeads : Role::kAssists,
               owner.limits_, *this) {
    if (owner.news_delay_ > 0us)
      caller_.set_news_delay(cluster_.random().between(0us, owner.news_delay_));
    caller_.set_windows(moves::Mover::kWindows);
    caller_.keep_to(cluster_.group(group));
  }

  // Returns whether it goes on.
  bool tend() {
    caller_.reread_file();
    if (!leads_) return !died() && !node_.leads();
    if (!node_.leads() && ends_ == kNever) {
      ends_ = cluster_.now() + cluster_.random().between(0us, owner_.linger_);
    }
    return !died() && cluster_.now() < ends_;
  }

 private:
  using Role = moves::Mover::Role;

  [[nodiscard]] bool died() const { return !node_.up() || node_.starts() != start_; }

  void time_out(Duration after, const std::function<void(std::optional<api::StepTaken>)>& done) {
    caller_.process().after(
        after, [this, done] { caller_.process().post([done] { done(std::nullopt); }); });
  }

  void send(GroupId group, api::MoveStep step, Duration timeout,
            std::function<void(std::optional<api::StepTaken>)> done) override {
    const moves::Step decoded = decode<moves::Step>(step.step).value();
    if (owner_.watcher_) owner_.watcher_(decoded, group_, group);
    if (owner_.held_back_ && owner_.held_back_(decoded))
      return time_out(std::min(timeout, owner_.loss_known_after_), done);
    const Operation operation = operation_on(api::group_scope(group), step);
    Random& random = cluster_.random();
    owner_.sent_.push_back(operation);
    // An old step does most harm in the middle of a later attempt.
    if (random.chance(owner_.lateness_)) {
      owner_.send_late(random.element(owner_.sent_), random.skewed(0ms, 20ms));
    }
    if (random.chance(owner_.lateness_ / 3)) {
      owner_.send_late(operation, random.skewed(1ms, 3s));
      return time_out(random.skewed(1ms, timeout), done);
    }
    caller_.call(operation, timeout, [done = std::move(done)](const channel::Completion& end) {
      const auto result = decode<api::Result>(end.result);
      const auto* taken = result ? std::get_if<api::StepTaken>(&*result) : nullptr;
      done(taken != nullptr ? std::optional(*taken) : std::nullopt);
    });
  }

  void visit(std::function<void(moves::Custody&)> work, std::function<void()> done) override {
    node_.machine().visit([this, alive = std::weak_ptr(alive_), work = std::move(work),
                           done = std::move(done)](StateMachine& state) {
      work(*state.custody());
      if (!alive.expired()) caller_.process().post(done);
    });
  }

  std::optional<std::vector<std::string>> names_of(GroupId id) override {
    if (id >= listed_) return std::nullopt;
    std::vector<std::string> names;
    const Cluster::Group& group = cluster_.group(id);
    if (!group.retired) std::ranges::transform(group.addresses, std::back_inserter(names), name_at);
    return names;
  }

  void learn(const api::GroupNames& names) override { caller_.learn(names, true); }
  void warn(const std::string& sentence) override { cluster_.scheduler().trace(1, "{}", sentence); }

  Movers& owner_;
  Cluster& cluster_;
  GroupId group_;
  Node& node_;
  uint64_t start_;
  bool leads_;
  GroupId listed_;
  Instant ends_ = kNever;
  std::shared_ptr<bool> alive_ = std::make_shared<bool>();
  Caller caller_;
  moves::Mover mover_;
};

Movers::Movers(Cluster& cluster, Caller& chief, moves::MoveLimits limits, balance::Policy policy)
    : cluster_(cluster), chief_(chief), limits_(limits), policy_(policy) {
  cluster.repeat(20ms, [this] { return patrol(), true; });
  cluster.repeat(balance::Balancer::kPeriod, [this] { return balance(), true; });
}

Movers::~Movers() = default;

void Movers::send_late(const Operation& step, Duration delay) {
  cluster_.scheduler().after(
      delay, [this, step] { chief_.call(step, 1s, [](const channel::Completion&) {}); });
}

void Movers::patrol() {
  std::erase_if(hosts_, [](const auto& host) { return !host.second->tend(); });
  for (const GroupId id : cluster_.running()) {
    for (Node& node : cluster_.group(id).nodes) {
      if (hosts_.contains(node.ip()) || !node.running()) continue;
      hosts_[node.ip()] = std::make_unique<Host>(*this, id, node);
    }
  }
}

void Movers::balance() {
  balance::Loads reports(cluster_.size());
  for (const GroupId id : cluster_.running()) {
    for (Node& node : cluster_.group(id).nodes) {
      if (!node.running()) continue;
      api::GroupLoad load = node.machine().state().custody()->load(
          cluster_.now(), {.shed = node.take_shed(), .keeps_up = node.report().ready});
      if (&node == cluster_.group(id).leader()) reports[id] = std::move(load);
    }
  }
  loads_ = reports;
  const Node* host = cluster_.group(api::kHeir).leader();
  if (std::exchange(balancing_, host) != host) balancer_.emplace(policy_);
  if (host == nullptr) return;
  for (const balance::Order& order : balancer_->review(cluster_.now(), reports)) {
    cluster_.scheduler().trace(1, "the balancer sends event {} to {}", order.event, order.to);
    chief_.call(operation_on(order.event, api::MoveEvent{order.to, order.from}), 1s,
                [](const channel::Completion&) {});
  }
}

}  // namespace tessera::sim
