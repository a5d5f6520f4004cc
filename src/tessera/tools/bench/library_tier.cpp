#include "tessera/host/client/embedded_client.h"
#include "tessera/host/net/poll.h"
#include "tessera/tools/bench/counting.h"
#include "tessera/tools/bench/web_tier.h"

namespace tessera::bench {
namespace {

class LibraryTier final : public WebTier {
 public:
  LibraryTier(const Plan& plan, const std::vector<double>& shares, workload::Random random)
      : WebTier(shares, random), options_(plan.client_options(KeyKind::kSale)), members_(size()) {
    options_.loss = plan.loss();
    for (size_t client = 0; client < members_.size(); ++client) start(client);
  }

  [[nodiscard]] size_t open_calls(uint16_t client) const override {
    return members_[client].client->open_calls();
  }

  RequestId submit(uint16_t client, client::Request&& request, client::Callback&& done) override {
    members_[client].due = Instant{};
    return members_[client].client->submit(std::move(request), std::move(done));
  }

  void poll(Instant now) override {
    for (Member& member : members_) {
      const bool readable = std::exchange(member.readable, false);
      if (readable || member.due <= now) member.due = member.client->poll(readable);
    }
  }

  void wait(Instant until) override {
    for (const Member& member : members_) until = std::min(until, member.due);
    sockets_.wait(until, [this](uint32_t client) { members_[client].readable = true; });
  }

  void replace(uint16_t client) override {
    add_fields(past_traffic_, members_[client].client->traffic());
    members_[client].client.reset();
    start(client);
  }

  void report(Tally& tally) const override {
    add_fields(tally.traffic, past_traffic_);
    for (const Member& member : members_) add_fields(tally.traffic, member.client->traffic());
  }

 private:
  struct Member {
    std::unique_ptr<client::EmbeddedClient> client;
    Instant due = kNever;
    bool readable = false;
  };

  void start(uint16_t client) {
    options_.loss.seed = random().next();
    members_[client] = {std::make_unique<client::EmbeddedClient>(options_)};
    sockets_.add(members_[client].client->fd(), client);
  }

  client::Options options_;
  std::vector<Member> members_;
  net::ReadSet sockets_;
  channel::Traffic past_traffic_;
};

}  // namespace

std::unique_ptr<WebTier> make_library_tier(const Plan& plan, const std::vector<double>& shares,
                                           workload::Random random) {
  return std::make_unique<LibraryTier>(plan, shares, random);
}

}  // namespace tessera::bench
