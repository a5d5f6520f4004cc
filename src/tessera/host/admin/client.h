#pragma once

#include <memory>
#include <optional>

#include "tessera/base/codec.h"
#include "tessera/host/admin/messages.h"
#include "tessera/host/config/cluster.h"
#include "tessera/host/config/keys.h"

namespace tessera::admin {

struct Target {
  GroupId group = 0;
  ReplicaId replica = 0;
  auto operator<=>(const Target&) const = default;
};

// Blocking calls with the operator's key, for one thread at a time. It sends again until the
// timeout, and a replica acts on each call at most once.
class Client {
 public:
  static constexpr Duration kDefaultTimeout = 1s;
  static constexpr Duration kResendAfter = 50ms;

  struct Call {
    Target target;
    Request request;
    std::string name;  // "HOST:PORT", if it is to go there and not to the target's own.
  };

  // Waits a little for the names. Those that do not resolve are tried again at each call.
  Client(config::Cluster cluster, const config::Keys& keys);
  ~Client();

  template <class R>
  Answered<typename R::Answer> call(Target target, const R& request,
                                    Duration timeout = kDefaultTimeout) {
    return std::move(call_all({target}, request, timeout).front());
  }

  // Asks all the targets at once, and answers in their order.
  template <class R>
  std::vector<Answered<typename R::Answer>> call_all(const std::vector<Target>& targets,
                                                     const R& request,
                                                     Duration timeout = kDefaultTimeout) {
    return decoded<typename R::Answer>(exchange(to_all(targets, request), timeout));
  }

  // Makes all the calls at once, and answers in their order.
  template <class Answer>
  std::vector<Answered<Answer>> call_named(const std::vector<Call>& calls, Duration timeout) {
    return decoded<Answer>(exchange(calls, timeout));
  }

  // The newest that any replica of any group has heard of where this group has moved to.
  std::optional<Whereabouts> ask_around(GroupId group, Duration timeout = kDefaultTimeout);

  // Waits until a replica leads the group, and a majority names it as the leader of its term.
  std::optional<Target> find_leader(GroupId group, Duration timeout = kDefaultTimeout);

  // From now on it calls the group's replicas where this says that they have moved to, if its file
  // is from before that. find_leader does so by itself.
  void follow(GroupId group, const Membership& membership);

  [[nodiscard]] std::vector<Target> targets(GroupId group) const;
  [[nodiscard]] std::vector<Target> all_targets() const;
  [[nodiscard]] const config::Cluster& cluster() const;
  // Zero while its name does not resolve.
  [[nodiscard]] Address address_of(Target target) const;

 private:
  static std::vector<Call> to_all(const std::vector<Target>& targets, const Request& request);
  std::vector<Answered<Bytes>> exchange(const std::vector<Call>& calls, Duration timeout);

  template <class T>
  static std::vector<Answered<T>> decoded(std::vector<Answered<Bytes>> raw_answers) {
    std::vector<Answered<T>> answers;
    for (Answered<Bytes>& raw : raw_answers) {
      auto& answer = answers.emplace_back();
      answer.timed_out = raw.timed_out;
      if (raw.value) answer.value = decode<T>(*raw.value);
      if (!answer.value) answer.error = raw.value ? "malformed answer" : std::move(raw.error);
    }
    return answers;
  }

  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace tessera::admin
