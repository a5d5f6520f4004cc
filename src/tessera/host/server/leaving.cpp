#include "tessera/host/server/leaving.h"

#include <spdlog/spdlog.h>

#include "tessera/host/admin/responder.h"
#include "tessera/host/net/poll.h"

namespace tessera::server {

void leave(const Host& host, Link& link) {
  host.board.clear();
  host.directory.erase();
  spdlog::info("deleted its log and its state, since its group has retired");

  const auto answer = [&](const admin::Request& request, const admin::Responder::Respond& respond) {
    if (std::holds_alternative<admin::Dismiss>(request)) {
      const bool any = !host.directory.set_aside_folders().empty();
      respond({.value = encode(any ? admin::SetAside::kSome : admin::SetAside::kNone)});
    } else if (std::holds_alternative<admin::DeleteFiles>(request)) {
      respond({.value = encode(admin::DeleteFiles::Answer::kDone)});
    } else {
      respond({.error = "its group has retired, and it has deleted its files"});
    }
  };
  admin::Responder responder(host.options.replica, link.run(), link, answer);
  std::array<pollfd, 2> inputs{
      {{host.stop_fd, POLLIN}, {link.socket(Link::Port::kControl).fd(), POLLIN}}};
  while (inputs[0].revents == 0) {
    const bool more = link.receive(Link::Port::kControl, [&](const Datagram& datagram) {
      if (admin::Responder::claims(datagram.message)) responder.on_datagram(datagram, net::now());
    });
    link.flush(/*leading=*/false);
    net::wait(inputs, more ? Instant{} : net::now() + 1s);  // Or /livez would call it stuck.
  }
}

}  // namespace tessera::server
