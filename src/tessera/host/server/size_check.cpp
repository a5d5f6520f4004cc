#include "tessera/host/server/size_check.h"

#include "tessera/host/admin/client.h"
#include "tessera/host/storage/data_directory.h"

namespace tessera::server {

bool check_size_with_the_others(const Options& options) {
  // A peer that is down delays the start of an empty replica by this much.
  constexpr Duration kPatience = 300ms;
  admin::Client admin(options.cluster, options.keys);
  std::vector<admin::Target> others = admin.targets(options.group);
  others.erase(others.begin() + options.replica);
  bool answered = false;
  for (const auto& reply : admin.call_all(others, admin::GetStatus{}, kPatience)) {
    if (!reply.value || !reply.value->report.ready) continue;
    storage::check_group_size(reply.value->report.membership.size(), options.group_size());
    answered = true;
  }
  return answered;
}

SizeCheck::SizeCheck(const Options& options, net::Mailbox& home)
    : options_(options), home_(home), worker_("size-check", home) {}

void SizeCheck::poll() {
  if (!std::exchange(due_, false)) return;
  worker_.post([this] {
    const auto ask_again = [this] { home_.post([this] { due_ = true; }); };
    try {
      if (!check_size_with_the_others(options_)) ask_again();
    } catch (const std::system_error&) {  // Such as a shortage of descriptors, which may pass.
      ask_again();
    }
  });
}

}  // namespace tessera::server
