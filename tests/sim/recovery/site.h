// One group's machines through any number of recoveries. The replicas, the holders, their files and
// the operators' commands are the real code. Any call that lets time pass may throw Violation.
#pragma once

#include "sim/harness/fiber.h"
#include "sim/recovery/host.h"
#include "tessera/replication/recovery/recoverer.h"

namespace tessera::sim {

// One run of `tessera recover`.
struct Recovering {
  recovery::Plan plan;
  int side = 0;  // Of a partition.
  Duration clock_error{};
  // Called with each line that it says, before it goes on.
  std::function<void(std::string_view)> on_line;

  std::optional<recovery::Outcome> outcome;
  std::string refusal;
  std::unique_ptr<Fiber> fiber;  // Reset it to cut the command short.

  [[nodiscard]] bool running() const { return fiber && !fiber->done(); }
  [[nodiscard]] bool was_lossless() const { return outcome && !outcome->lost_after; }
};

class Site {
 public:
  using Names = std::vector<std::string>;

  // Founds the group on machines 0 to `places` - 1, and lets it sell a little.
  Site(uint64_t seed, size_t places, int verbosity = 0, const Settings& settings = small_log());
  ~Site();
  static Settings small_log();

  // Place p's machines have the IPs p, p + 10, p + 20 and so on.
  [[nodiscard]] Names names(int rack) const;
  // Makes the machine if it is new, with an empty disk and `file` as its cluster file.
  Host& host(const std::string& name, const Names& file);
  Host& host(Ip ip) { return *hosts_.at(ip); }
  // Starts the machines that have these names.
  void start(const Names& names);
  [[nodiscard]] std::vector<Host*> hosts() const;
  // Machines and operators reach only those on their own side. Buyers reach all.
  void set_side(Host& host, int side);
  void mend();

  // Starts the command.
  Recovering& begin(Recovering command);
  // Also waits for its end.
  const Recovering& recover(recovery::Plan plan, int side = 0);
  void await(const Recovering& command);
  [[nodiscard]] std::deque<Recovering>& commands() { return commands_; }

  void run_for(Duration duration);
  void run_until(std::string_view what, Duration limit, const std::function<bool()>& done);
  // All those machines become ready in that generation, and it sells.
  void expect_sales(const Names& names, Generation generation);

  // Calls a machine as another or an operator on `side` would. `done` is called only if it answers.
  void call(int side, const std::string& name, const recovery::Call& call,
            std::function<void(recovery::Holding)> done);
  // Null unless it is up, and on that side.
  Host* reach(int side, const std::string& name);
  // A replica of that generation has started. Its buyers call there from then on, for good.
  void on_generation(Generation generation, const Names& names);
  Oracle& oracle(Generation generation);

  Scheduler scheduler;
  Settings settings;
  Fabric fabric;
  Books books;
  size_t places;
  // Stands in for the seal, which carries the sender's generation.
  std::map<Run, Generation> generation_of;
  // The other groups hear of each generation that has a leader, and tell operators and replicas.
  bool has_other_groups = false;
  recovery::Charter known_to_others;
  bool others_are_silent = false;  // Towards operators.
  // They know only what they have logged: each loss before it sells, and `groups`.
  bool others_forget_gossip = false;
  size_t groups = 0;  // If it is not 0, a loss must settle with so many.
  double call_loss = 0;
  double late_fences = 0;  // The share of PutFences that come again, much later.

 private:
  class Buyer;
  class Ports;

  void gossip();
  // Whether that operator's cluster file lists another group.
  [[nodiscard]] bool lists_others(const recovery::Plan& plan) const {
    return has_other_groups && plan.groups != 1;
  }
  // `loss` had sold before the command began.
  void check_rank(const Recovering& command, Generation loss) const;

  std::map<Generation, std::unique_ptr<Oracle>> oracles_;
  std::map<Ip, std::unique_ptr<Host>> hosts_;
  std::map<Generation, std::unique_ptr<Buyer>> buyers_;
  std::deque<Recovering> commands_;
};

std::vector<Address> addresses_of(const Site::Names& names);

}  // namespace tessera::sim
