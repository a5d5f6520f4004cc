#include "sim/harness/replacing.h"

namespace tessera::sim {
namespace {

constexpr Duration kOperatorsTrip = 2ms;
constexpr double kOperatorsLoss = 0.02;

}  // namespace

Replacing::Replacing(Scheduler& scheduler, Machines machines, std::vector<std::string> listed,
                     std::vector<Seat> successors, succession::Replacer::IfAbsent if_absent)
    : scheduler_(scheduler),
      machines_(std::move(machines)),
      fiber_(scheduler, [this, listed = std::move(listed), successors = std::move(successors),
                         if_absent](Fiber& /*fiber*/) {
        try {
          succession::Replacer(*this, listed, if_absent).run(successors);
        } catch (const std::runtime_error& error) {
          say(failure_ = error.what());
        }
      }) {}

Node* Replacing::reach(const Seat& seat) {
  Node* node = machines_(seat.name);
  const bool reached = node != nullptr && node->id() == seat.place && node->running();
  return reached && !random_.chance(kOperatorsLoss) ? node : nullptr;
}

std::vector<succession::Sighting> Replacing::look(const std::vector<Seat>& seats,
                                                  Duration timeout) {
  pause(kOperatorsTrip);
  std::vector<succession::Sighting> seen;
  for (const Seat& seat : seats) {
    const Node* node = reach(seat);
    seen.push_back(node != nullptr
                       ? succession::Sighting{true, node->incarnation(), node->report()}
                       : succession::Sighting{.problem = "no answer from " + seat.name});
  }
  pause(std::ranges::all_of(seen, &succession::Sighting::runs) ? kOperatorsTrip : timeout);
  return seen;
}

std::string Replacing::call(const std::vector<Seat>& seats, Duration timeout,
                            const Command& command) {
  pause(kOperatorsTrip);
  const auto answers = std::make_shared<std::map<ReplicaId, std::string>>();
  for (const Seat& seat : seats) {
    if (Node* node = reach(seat)) {
      node->tell(
          [=, id = seat.place](replica::Replica& replica) { (*answers)[id] = command(replica); });
    }
  }
  pause(kOperatorsTrip);
  if (answers->size() < seats.size()) pause(timeout);
  const auto first = answers->find(seats.front().place);
  return first != answers->end() ? first->second : "no answer from " + seats.front().name;
}

std::string Replacing::tutor(const std::vector<Seat>& seats, const Replacement& replacement,
                             Duration timeout) {
  return call(seats, timeout,
              [=](replica::Replica& replica) { return replica.tutor(replacement); });
}

std::string Replacing::replace(const Seat& leader, const Replacement& replacement,
                               Duration timeout) {
  return call({leader}, timeout,
              [=](replica::Replica& replica) { return replica.replace(replacement); });
}

void Replacing::hand_over(const Seat& leader, Duration timeout) {
  call({leader}, timeout, [](replica::Replica& replica) {
    return replica.hand_over(kNoReplica) ? "" : "it cannot hand over";
  });
}

}  // namespace tessera::sim
