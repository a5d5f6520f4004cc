#include "tessera/host/admin/replacing.h"

#include <fmt/format.h>

#include <thread>

#include "tessera/host/os/clock.h"
#include "tessera/host/os/random.h"

namespace tessera::admin {

Instant Replacing::now() { return os::now(); }
UnixMs Replacing::wall_clock() { return os::wall_clock(); }
uint64_t Replacing::draw() { return os::draw(); }
void Replacing::pause(Duration time) { std::this_thread::sleep_for(time); }

void Replacing::say(std::string_view line) {
  fmt::print("{}\n", line);
  std::fflush(stdout);
}

template <class R>
auto Replacing::call(const std::vector<Seat>& seats, const R& request, Duration timeout) {
  std::vector<Client::Call> calls;
  calls.reserve(seats.size());
  for (const auto& [place, name] : seats) calls.push_back({{group_, place}, request, name});
  return client_.call_named<typename R::Answer>(calls, timeout);
}

std::vector<succession::Sighting> Replacing::look(const std::vector<Seat>& seats,
                                                  Duration timeout) {
  std::vector<succession::Sighting> seen;
  for (Answered<Status>& answer : call(seats, GetStatus{}, timeout)) {
    succession::Sighting& one = seen.emplace_back();
    one.runs = !answer.timed_out;
    one.problem = std::move(answer.error);
    if (answer.value && answer.value->founding) {
      one.problem = seats[seen.size() - 1].name + " waits to found a new group";
    } else if (answer.value) {
      one.incarnation = answer.value->incarnation;
      one.report = std::move(answer.value->report);
    }
  }
  return seen;
}

std::string Replacing::tutor(const std::vector<Seat>& seats, const Replacement& replacement,
                             Duration timeout) {
  return call(seats, Tutor{replacement}, timeout).front().error;
}

std::string Replacing::replace(const Seat& leader, const Replacement& replacement,
                               Duration timeout) {
  const auto& [id, name, was, successor] = replacement;
  return call({leader}, Replace{id, name, was, successor}, timeout).front().error;
}

void Replacing::hand_over(const Seat& leader, Duration timeout) {
  call({leader}, HandOver{}, timeout);
}

}  // namespace tessera::admin
