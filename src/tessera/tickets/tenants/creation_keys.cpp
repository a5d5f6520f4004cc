#include "tessera/tickets/tenants/creation_keys.h"

#include "tessera/base/codec.h"
#include "tessera/tickets/api/command.h"

namespace tessera::tenants {

RequestId filed_id_of(const Request& request, results::Results& stored) {
  if (request.format < kKeysByNameFormat || request.id.counter != 0) return request.id;
  const std::optional<api::Command> command = decode<api::Command>(request.command);
  const auto* reserve = command ? std::get_if<api::ReserveEvent>(&*command) : nullptr;
  if (reserve == nullptr) return request.id;
  const Digest digest =
      digest_of(encode(std::string("creation"), request.id.client, reserve->name));
  const Uid by_name{digest.words[0], digest.words[1]};
  // That comes first, since another kind of request may have taken the bare key in the meantime.
  return stored.has_key(by_name) || !stored.has_key(request.id.client) ? RequestId{by_name}
                                                                       : request.id;
}

}  // namespace tessera::tenants
