// Throws a seeded mix of faults at a world.
#pragma once

#include "sim/harness/world.h"

namespace tessera::sim {

class Nemesis {
 public:
  // Each run uses only some kinds of fault, which lets those go deeper. With `rollbacks`, machines
  // are also rebooted and restored, and with `host_changes` too their volumes leave and return.
  Nemesis(World& world, bool rollbacks, bool host_changes);

  void add_copies();
  // Strikes for this long. Faults still in force at the end stay so.
  void rage(Duration duration);
  // Heals a random majority of good disks, or one more if some lack a proof, and their links to
  // clients. The rest stay as they are.
  void spare_a_majority();

 private:
  using Fault = void (Nemesis::*)(ReplicaId);

  ReplicaId pick_victim();
  World::Places good_disks();
  void vouch_if_need_be();
  void watch_for_too_few_voters();
  void ambush(ReplicaId id);
  void undo_later(Action undo);
  void restart_later(ReplicaId id);
  void cut_for_a_while(const std::vector<std::pair<Ip, Ip>>& links);
  [[nodiscard]] bool may_lose(ReplicaId id);
  [[nodiscard]] bool may_roll_back(ReplicaId id);

  void crash(ReplicaId id);
  void power_cut(ReplicaId id);
  void reboot(ReplicaId id);
  void reboot_many(ReplicaId id);
  void blackout(ReplicaId id);
  void pause(ReplicaId id);
  void split(ReplicaId id);
  void cut_one_way(ReplicaId id);
  void cut_some_links(ReplicaId id);
  void cut_clients(ReplicaId id);
  void storm(ReplicaId id);
  void slow_down(ReplicaId id);
  void hang_disk(ReplicaId id);
  void fail_disk(ReplicaId id);
  void lose_disk(ReplicaId id);
  void roll_back(ReplicaId id);
  void roll_back_at_once(ReplicaId id);
  // Snapshots its volume and attaches it to a new host. The old host keeps its memory.
  void change_host(ReplicaId id);
  // Those in `unaware` can be its witnesses there, but get no receipts that would expose it later.
  void run_on_a_second_host(ReplicaId id, std::span<const ReplicaId> unaware);
  // Takes it back to the host that it last left, and its volume back to what that host last saw.
  void return_to_host(ReplicaId id);
  void return_in_a_lull(ReplicaId id, std::span<const ReplicaId> away,
                        std::span<const ReplicaId> holders);
  // Copies its files to a new host. The old one keeps them, and may start again.
  void copy_to_a_new_host(ReplicaId id);
  void upset_old_host();
  void replace(ReplicaId id);
  void hand_over(ReplicaId id);
  void drain(ReplicaId id);
  void checkpoint(ReplicaId id);
  void kill_client(ReplicaId id);
  void set_clock(ReplicaId id);

  World& world_;
  Random& random_;
  Weather usual_weather_;
  std::vector<Fault> faults_;
  Duration longest_gap_;
  Duration longest_fault_;
  ReplicaId wrong_clock_;
  uint64_t ambushes_left_;
  size_t replacements_ = 0;
  std::map<ReplicaId, Node::Backup> backups_;
  std::map<ReplicaId, Node::Image> snapshots_;
  std::map<ReplicaId, Node::Image> left_hosts_;
  bool rollbacks_;
  bool host_changes_;
  ReplicaId rolled_back_ = kNoReplica;  // The last one.
  std::shared_ptr<bool> alive_ = std::make_shared<bool>();
  std::shared_ptr<bool> raging_;
};

}  // namespace tessera::sim
