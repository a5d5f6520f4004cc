#include "tessera/tickets/tenants/filing.h"

#include "tessera/base/codec.h"
#include "tessera/tickets/api/command.h"

namespace tessera::tenants {
namespace {

Uid key_for(const std::string& name, Uid key, results::Results& stored) {
  const Digest digest = digest_of(encode(std::string("creation"), key, name));
  const Uid by_name{digest.words[0], digest.words[1]};
  // A key that is stored by itself stays so, since its use for another name may have been called
  // "not done". But another kind of request may have taken it after this creation.
  return stored.has_key(by_name) || !stored.has_key(key) ? by_name : key;
}

}  // namespace

Filing::Filing(const Request& logged, Stamp now, results::Results& stored)
    : request(logged), stamp(now) {
  if (logged.scope != api::kCatalogue) return;
  const bool has_key = logged.id.counter == 0;
  std::optional<api::Command> command = decode<api::Command>(logged.command);
  if (!command) return;
  auto* reserve = std::get_if<api::ReserveEvent>(&*command);
  if (reserve != nullptr && has_key && logged.format >= kKeysByNameFormat)
    request.id.client = key_for(reserve->name, logged.id.client, stored);
  if (reserve != nullptr && reserve->found_open && logged.format >= api::kFoundOpenFormat) {
    reserve->found_open = false;
    request.command = command_ = encode(*command);
  }
  auto* amend = std::get_if<api::AmendEntry>(&*command);
  if (amend != nullptr && has_key && amend->stamp && logged.format >= api::kStampedRenameFormat) {
    stamp = std::exchange(amend->stamp, std::nullopt).value_or(now);
    request.command = command_ = encode(*command);
  }
}

}  // namespace tessera::tenants
