#include "tessera/host/server/moving.h"

#include <poll.h>
#include <spdlog/spdlog.h>

#include "tessera/compat/server/group_notes.h"
#include "tessera/host/client/embedded_client.h"
#include "tessera/host/server/load_watch.h"
#include "tessera/host/server/takeover.h"
#include "tessera/tickets/moves/mover.h"
#include "tessera/tickets/moves/seal.h"

namespace tessera::server {
namespace {

constexpr Duration kOrderTimeout = 1s;

client::Options client_options(const Host& host) {
  const Options& options = host.options;
  return {.cluster = options.cluster,
          .keys = host.whereabouts.keys(),
          .role = KeyKind::kOperator,
          .cluster_file = options.cluster_file,
          .own_group = options.group,
          .gazetteer = host.whereabouts.gazetteer(),
          .windows = moves::Mover::kWindows};
}

Uid seal_of(const config::Keys& keys) {
  return moves::seal_of(keys.replica.value_or(config::Secret{}));
}

class HostPorts final : public moves::MoverPorts {
 public:
  HostPorts(const Host& host, ThreadedMachine& machine, net::Mailbox& mailbox)
      : host_(host), machine_(machine), mailbox_(mailbox) {}

  // Most movers never send anything.
  client::EmbeddedClient& client() {
    if (!client_) client_ = std::make_unique<client::EmbeddedClient>(client_options(host_));
    return *client_;
  }
  [[nodiscard]] int fd() const { return client_ ? client_->fd() : -1; }
  Instant poll(bool readable) { return client_ ? client_->poll(readable) : kNever; }

  void send(GroupId group, api::MoveStep step, Duration timeout,
            std::function<void(std::optional<api::StepTaken>)> done) override {
    step.seal = seal_of(host_.whereabouts.keys());
    client().submit(
        {.event = api::group_scope(group), .command = std::move(step), .timeout = timeout},
        [this, done = std::move(done)](client::Reply&& reply) {
          const auto* taken = reply.get<api::StepTaken>();
          done(taken != nullptr ? std::optional(*taken) : std::nullopt);
          completed = true;
        });
  }
  void visit(std::function<void(moves::Custody&)> work, std::function<void()> done) override {
    machine_.visit([&mailbox = mailbox_, work = std::move(work),
                    done = std::move(done)](moves::Custody& custody) {
      work(custody);
      mailbox.post(done);
    });
  }
  std::optional<std::vector<std::string>> names_of(GroupId group) override {
    std::optional<config::Group> found = host_.whereabouts.group(group);
    return found ? std::optional(std::move(found->names)) : std::nullopt;
  }
  void learn(const api::GroupNames& names) override { client().learn(names); }
  void warn(const std::string& sentence) override { spdlog::warn("{}", sentence); }

  bool completed = false;

 private:
  const Host& host_;
  ThreadedMachine& machine_;
  net::Mailbox& mailbox_;
  std::unique_ptr<client::EmbeddedClient> client_;
};

}  // namespace

Screen forged_steps(const Whereabouts& whereabouts) {
  return [&whereabouts,
          pass = moves::pass_of(whereabouts.keys().service_secret())](const Request& request) {
    if (!moves::Custody::is_step(request)) return false;
    const config::Keys keys = whereabouts.keys();
    const auto lacks = [&](const config::Secret& key) {
      return moves::is_forged(request, pass, moves::seal_of(key));
    };
    const std::optional<config::Secret> second = keys.second_of(KeyKind::kReplica);
    return lacks(keys.replica.value_or(config::Secret{})) && (!second || lacks(*second));
  };
}

void Moving::stop() {
  balancer_.request_stop();
  if (mover_.request_stop()) mailbox_.post([] {});
}

void Moving::set_leading(bool leading) {
  if (leading == leading_ && mover_.joinable()) return;
  {
    const std::lock_guard lock(mutex_);
    leading_ = leading;
  }
  changed_.notify_all();
  mailbox_.post([] {});
  if (mover_.joinable()) return;
  mover_ = start("mover", &Moving::run_mover);
  if (host_.options.group == api::kHeir) balancer_ = start("balancer", &Moving::run_balancer);
}

std::jthread Moving::start(const char* name, void (Moving::*run)(const std::stop_token&)) {
  return std::jthread([this, name, run](const std::stop_token& stop) {
    pthread_setname_np(pthread_self(), name);
    try {
      while (!stop.stop_requested()) (this->*run)(stop);
    } catch (...) {
      home_.post([error = std::current_exception()] { std::rethrow_exception(error); });
    }
  });
}

void Moving::run_mover(const std::stop_token& stop) {
  net::sharpen_timers();
  const config::Keys& keys = host_.options.keys;
  GroupNotes notes({host_.options.group, static_cast<GroupId>(host_.whereabouts.groups().size())},
                   {.pass = moves::pass_of(keys.service_secret()), .seal = seal_of(keys)});
  Takeover takeover;
  HostPorts ports(host_, machine_, mailbox_);
  const bool leads = leading_;
  moves::Mover mover(host_.options.group, config::random_uid().low | 1,
                     leads ? moves::Mover::Role::kLeads : moves::Mover::Role::kAssists,
                     {.bytes_per_s = host_.options.cluster.settings.move_bytes_per_s}, ports);
  std::array<pollfd, 2> inputs{{{-1, POLLIN}, {mailbox_.fd(), POLLIN}}};
  for (;;) {
    mailbox_.run_tasks();
    if (leading_ != leads || stop.stop_requested()) return;
    const Instant due = mover.poll(net::now(), resting_);
    const moves::Agenda& agenda = mover.agenda();
    if (leads && agenda.has_taken_over)
      takeover.poll(ports.client(), host_.options.group, host_.whereabouts.groups(), net::now());
    const Instant next = std::min(due, ports.poll(inputs[0].revents != 0));
    // After the client's turn, so that each answer leads to the next call at once.
    if (leads || agenda.unheard)
      ports.completed |= notes.poll(ports.client(), agenda.unheard, net::now());
    inputs[0].fd = ports.fd();
    mailbox_.wait(inputs, std::exchange(ports.completed, false) ? Instant{} : next);
  }
}

void Moving::run_balancer(const std::stop_token& stop) {
  {
    std::unique_lock lock(mutex_);
    if (!changed_.wait(lock, stop, [&] { return leading_.load(); })) return;
    // The file may gain a group at any time.
    if (host_.whereabouts.groups().size() == 1)
      return void(changed_.wait_for(lock, stop, balance::Balancer::kPeriod, [] { return false; }));
  }
  const Settings& settings = host_.options.cluster.settings;
  balance::Balancer balancer({settings.balance, settings.balance_above_per_s});
  client::EmbeddedClient client(client_options(host_));
  LoadWatch watch(host_.options, host_.whereabouts);
  while (leading_ && !stop.stop_requested()) {
    const Instant next = net::now() + balance::Balancer::kPeriod;
    const auto reports = watch.look();
    for (const balance::Order& order : balancer.review(net::now(), reports)) {
      spdlog::info("the balancer moves evt_{} from group {} to {}", order.event, order.from,
                   order.to);
      client.submit({.event = order.event,
                     .command = api::MoveEvent{order.to, order.from},
                     .timeout = kOrderTimeout},
                    [](client::Reply&& /*reply*/) {});
    }
    // An order that is still open has a group that is in trouble, and goes on in the next turn.
    do {
      const Instant due = std::min(client.poll(), next);
      if (client.open_calls() > 0) net::wait_readable(client.fd(), due);
    } while (client.open_calls() > 0 && net::now() < next);
    std::unique_lock lock(mutex_);
    changed_.wait_until(lock, stop, next, [&] { return !leading_; });
  }
}

}  // namespace tessera::server
