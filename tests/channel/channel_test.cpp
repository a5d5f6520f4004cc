#include "tessera/channel/channel.h"

#include <gtest/gtest.h>

#include "tessera/base/codec.h"
#include "tessera/wire/client_messages.h"

namespace tessera::channel {
namespace {

class OneWrite : public testing::Test, Network {
 protected:
  OneWrite() {
    channel_.submit({.kind = RequestKind::kWrite,
                     .done = [this](const Completion& end) { repeated = end.repeated; }},
                    now_);
    channel_.poll(now_);
  }

  void hear(const wire::ClientNews& news, ByteView bytes = {}) {
    Bytes message = encode(wire::ToClient{.news = news});
    append(message, bytes);
    channel_.on_datagram({.key = KeyKind::kSaleReply, .message = message}, now_);
    channel_.poll(now_);
  }
  void answer(uint64_t sequence) {
    const Bytes parcel = encode(wire::ParcelAnswer{});
    hear(wire::ParcelPiece{.sequence = sequence, .total = static_cast<uint32_t>(parcel.size())},
         parcel);
  }

  std::optional<bool> repeated;

 private:
  void send(std::span<const Address>, KeyKind, ByteView, ByteView) override {}

  Instant now_{1h};
  Channel channel_{{}, {}, std::vector<Address>(5), *this};
};

TEST_F(OneWrite, IsNotRepeatedIfItsFirstBodyIsAnswered) {
  answer(1);
  EXPECT_EQ(repeated, false);
}

TEST_F(OneWrite, IsRepeatedOnceItIsPackedAgain) {
  hear(wire::BodyGone{1});
  answer(2);
  EXPECT_EQ(repeated, true);
}

TEST_F(OneWrite, IsRepeatedOnceItsBodyIsSentAgain) {
  hear(wire::BodyMissing{1, {wire::kEverything}});
  answer(1);
  EXPECT_EQ(repeated, true);
}

}  // namespace
}  // namespace tessera::channel
