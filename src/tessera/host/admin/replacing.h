#pragma once

#include <functional>

#include "tessera/host/admin/client.h"
#include "tessera/replication/succession/replacer.h"

namespace tessera::admin {

// A Replacer's ports, on real machines. It prints its progress.
class Replacing final : public succession::ReplacerPorts {
 public:
  using Seat = succession::Seat;

  Replacing(Client& client, GroupId group, std::function<void(const Seat&)> record)
      : client_(client), group_(group), record_(std::move(record)) {}

  Instant now() override;
  UnixMs wall_clock() override;
  uint64_t draw() override;
  void pause(Duration time) override;
  void say(std::string_view line) override;

  std::vector<succession::Sighting> look(const std::vector<Seat>& seats, Duration timeout) override;
  std::string tutor(const std::vector<Seat>& seats, const Replacement& replacement,
                    Duration timeout) override;
  std::string replace(const Seat& leader, const Replacement& replacement,
                      Duration timeout) override;
  void hand_over(const Seat& leader, Duration timeout) override;
  void record(const Seat& seat) override { record_(seat); }

 private:
  template <class R>
  auto call(const std::vector<Seat>& seats, const R& request, Duration timeout);

  Client& client_;
  GroupId group_;
  std::function<void(const Seat&)> record_;
};

}  // namespace tessera::admin
