#include "tessera/tickets/moves/seal.h"

#include "tessera/tickets/moves/custody.h"

namespace tessera::moves {
namespace {

Uid derive(std::string_view purpose, ByteView key) {
  const Digest digest = digest_of(encode(purpose, key));
  return {digest.words[0], digest.words[1]};
}

}  // namespace

Uid pass_of(ByteView service_key) { return derive("pass for moving events", service_key); }

Uid seal_of(ByteView replica_key) { return derive("seal for moving events", replica_key); }

bool is_forged(const Request& request, Uid pass, Uid seal) {
  if (!Custody::is_step(request)) return false;
  const std::optional<api::Command> command = decode<api::Command>(request.command);
  const auto* step = command ? std::get_if<api::MoveStep>(&*command) : nullptr;
  return step != nullptr && step->pass == pass && step->seal != seal;
}

}  // namespace tessera::moves
