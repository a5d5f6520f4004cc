#include <gtest/gtest.h>

#include "host/net/sealed.h"
#include "tessera/host/config/address.h"
#include "tessera/host/net/endpoint.h"

namespace tessera::net {
namespace {

class Rotation : public testing::Test {
 protected:
  enum Stage { kBefore, kAdded, kSwitched, kRetired };

  Keyring at(int stage) const {
    Keyring keyring{cluster_, {.sale = stage < kSwitched ? old_ : new_}};
    if (stage == kAdded) keyring.keys.second[0] = {new_, true};
    if (stage == kSwitched) keyring.keys.second[0] = {old_, false};
    return keyring;
  }

  Endpoint endpoint_at(int stage, KeyKind accepts) {
    return {at(stage),
            {.local = {config::kLoopback, 0},
             .accepts = {accepts},
             .on_stranger = [this](const Stranger& met) { told_.push_back(describe(met)); }}};
  }

  // Whether the next datagram is passed on.
  static bool takes(Endpoint& receiver) {
    bool taken = false;
    wait_readable(receiver.socket().fd(), now() + 60s);
    receiver.receive(1, [&](GroupId /*group*/, const Datagram& /*datagram*/) { taken = true; });
    receiver.flush();
    return taken;
  }

  static bool reaches(Endpoint& sender, KeyKind kind, Endpoint& receiver) {
    const Address to = receiver.socket().address();
    sender.send(0, {&to, 1}, kind, bytes_of("hello"), {});
    sender.flush();
    return takes(receiver);
  }

  Uid cluster_ = config::random_uid();
  config::Secret old_{1};
  config::Secret new_{2};
  std::vector<std::string> told_;
};

TEST_F(Rotation, OneRunIsOpenedExactlyWhileItsSecretIsHeld) {
  Sealer sealer(at(kBefore));
  Opener opener(at(kBefore), {KeyKind::kSale}, {});
  for (int receiver = kBefore; receiver <= kRetired; ++receiver) {
    opener.set_keys(at(receiver).keys);
    for (const int sender : {kBefore, kAdded, kSwitched, kRetired, kBefore}) {
      sealer.set_keys(at(sender).keys);
      for (const bool salted : {true, true, false}) {
        Bytes datagram = sealed_by(sealer, {.salted = salted}, bytes_of("hello"));
        const auto opened = opener.open({}, datagram);
        const bool held = receiver != (sender < kSwitched ? kRetired : kBefore);
        EXPECT_EQ(opened && opened->secret != Which::kRetired, held) << sender << receiver;
        EXPECT_TRUE(!opened || std::ranges::equal(opened->datagram.message, bytes_of("hello")));
      }
    }
  }
}

TEST_F(Rotation, GoingBackToAKeyRepeatsNoNonce) {
  Sealer sealer(at(kAdded));
  const Draft draft{.kind = KeyKind::kSaleReply, .salted = false};
  const Bytes first = sealed_by(sealer, draft, bytes_of("hello"));
  sealer.set_keys(at(kSwitched).keys);
  sealer.set_keys(at(kAdded).keys);
  EXPECT_NE(sealed_by(sealer, draft, bytes_of("hello")), first);
}

TEST_F(Rotation, AForgottenCallerIsServedAndNamedUntilItsKeyIsRetiredAndThenTold) {
  Endpoint replica = endpoint_at(kSwitched, KeyKind::kSale);
  Endpoint forgotten = endpoint_at(kBefore, KeyKind::kSaleReply);
  Endpoint ahead = endpoint_at(kRetired, KeyKind::kSaleReply);
  for (Endpoint* caller : {&forgotten, &ahead})
    EXPECT_TRUE(reaches(*caller, KeyKind::kSale, replica));
  for (Endpoint* caller : {&forgotten, &ahead})
    EXPECT_TRUE(reaches(replica, KeyKind::kSaleReply, *caller));
  EXPECT_EQ(replica.key_use().second_heard(KeyKind::kSale).from, forgotten.socket().address());

  replica.set_keys(at(kRetired).keys);
  EXPECT_FALSE(reaches(replica, KeyKind::kSaleReply, forgotten));
  EXPECT_FALSE(reaches(forgotten, KeyKind::kSale, replica));
  EXPECT_FALSE(takes(forgotten));
  EXPECT_TRUE(reaches(ahead, KeyKind::kSale, replica));
  const std::vector expected{
      config::to_string(forgotten.socket().address()) + " uses a retired sale.key",
      config::to_string(replica.socket().address()) +
          " has retired this key: get the cluster's current sale.key"};
  EXPECT_EQ(told_, expected);
}

}  // namespace
}  // namespace tessera::net
