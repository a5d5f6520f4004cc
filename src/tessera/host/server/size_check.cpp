#include "tessera/host/server/size_check.h"

#include "tessera/host/server/other_replicas.h"

namespace tessera::server {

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
