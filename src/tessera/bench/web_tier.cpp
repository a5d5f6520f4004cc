#include "tessera/bench/web_tier.h"

#include "tessera/bench/counting.h"

namespace tessera::bench {

WebTier::WebTier(client::Options options, const std::vector<double>& shares,
                 workload::Random random)
    : options_(std::move(options)),
      random_(random),
      load_(shares),
      members_(std::max<size_t>(shares.size(), 2)) {
  for (size_t client = 0; client < members_.size(); ++client) start(client);
}

void WebTier::start(uint16_t client) {
  options_.loss.seed = random_.next();
  members_[client] = {std::make_unique<client::EmbeddedClient>(options_)};
  sockets_.add(members_[client].client->fd(), client);
}

uint16_t WebTier::draw_other_than(uint16_t client) {
  const uint16_t drawn = draw();
  return drawn != client ? drawn : (client + 1 + random_.below(size() - 1)) % size();
}

size_t WebTier::open_calls(uint16_t client) const { return members_[client].client->open_calls(); }

RequestId WebTier::submit(uint16_t client, client::Request request, client::Callback done) {
  members_[client].due = Instant{};
  return members_[client].client->submit(std::move(request), std::move(done));
}

void WebTier::poll(Instant now) {
  for (Member& member : members_) {
    const bool readable = std::exchange(member.readable, false);
    if (readable || member.due <= now) member.due = member.client->poll(readable);
  }
}

void WebTier::wait(Instant until) {
  for (const Member& member : members_) until = std::min(until, member.due);
  sockets_.wait(until, [this](uint32_t client) { members_[client].readable = true; });
}

void WebTier::replace(uint16_t client) {
  add_fields(past_traffic_, members_[client].client->traffic());
  members_[client].client.reset();
  start(client);
}

channel::Traffic WebTier::traffic() const {
  channel::Traffic total = past_traffic_;
  for (const Member& member : members_) add_fields(total, member.client->traffic());
  return total;
}

}  // namespace tessera::bench
