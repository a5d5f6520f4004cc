#include "tessera/gateway/backend.h"

namespace tessera::gateway {

Backend::Backend(http::Loop& loop, client::Options options, Duration timeout)
    : loop_(loop),
      timeout_(timeout),
      alarm_(loop.make_alarm([this] { poll(true); })),
      client_(std::move(options)) {
  loop.watch(client_.fd(), [this] { poll(true); });
}

void Backend::submit(client::Request request, client::Callback done) {
  request.timeout = timeout_;
  client_.submit(std::move(request), std::move(done));
  poll_soon();
}

void Backend::create_event(client::PackedEvent event, client::Callback done) {
  event.timeout = timeout_;
  client_.create_event(std::move(event), std::move(done));
  poll_soon();
}

void Backend::amend_event(client::Amendment amendment, client::Callback done) {
  amendment.timeout = timeout_;
  client_.amend_event(std::move(amendment), std::move(done));
  poll_soon();
}

void Backend::archive_event(api::EventId event, api::Archive archive, client::Callback done) {
  client_.archive_event(event, archive, std::move(done), timeout_);
  poll_soon();
}

void Backend::poll_soon() {
  if (std::exchange(poll_posted_, true)) return;
  loop_.post([this] {
    poll_posted_ = false;
    poll(false);
  });
}

void Backend::poll(bool readable) { alarm_->ring_by(client_.poll(readable)); }

}  // namespace tessera::gateway
