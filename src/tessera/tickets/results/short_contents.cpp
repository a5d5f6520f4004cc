#include "tessera/tickets/results/short_contents.h"

#include "tessera/base/codec.h"
#include "tessera/base/heritage.h"
#include "tessera/compat/results/unkeyed.h"
#include "tessera/tickets/results/content.h"

namespace tessera::results {

ShortContents::ShortContents(ByteView secret)
    : aes_(digest_of(encode(std::string_view("short contents"), heritage_of(secret).contents))) {}

bool ShortContents::takes(const Request& request) {
  return request.command.size() <= kMostBytes && !quirk::is_unkeyed(request);
}

void ShortContents::add(const Request& request, Checksum& content) {
  Waiting& next = waiting_[count_];
  next = {&request, &content};
  std::copy_n(request.command.data(), request.command.size(), next.command.data());
  next.command.back() = static_cast<uint8_t>(request.command.size());
  if (++count_ == kLanes) finish();
}

void ShortContents::finish() {
  std::array<Aes::Block, kLanes> room;
  const std::span blocks(room.data(), std::exchange(count_, 0));
  for (size_t i = 0; i < blocks.size(); ++i)
    std::memcpy(&blocks[i], waiting_[i].command.data(), sizeof blocks[i]);
  aes_.encipher(blocks);
  for (size_t i = 0; i < blocks.size(); ++i) {
    uint64_t rest = 0;
    std::memcpy(&rest, &waiting_[i].command[sizeof blocks[i]], sizeof rest);
    blocks[i][0] ^= rest;
    blocks[i][1] ^= waiting_[i].request->payload_digest.words[0];
  }
  aes_.encipher(blocks);
  for (size_t i = 0; i < blocks.size(); ++i) {
    blocks[i][0] ^= waiting_[i].request->payload_digest.words[1];
    blocks[i][1] ^= waiting_[i].request->payload_digest.words[2];
  }
  aes_.encipher(blocks);
  for (size_t i = 0; i < blocks.size(); ++i)
    *waiting_[i].content = with_draw({blocks[i][0]}, *waiting_[i].request);
}

}  // namespace tessera::results
