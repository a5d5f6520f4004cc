#include "tessera/tickets/tenants/identity.h"

namespace tessera::tenants {
namespace {

template <class... Fields>
results::Identity identity_from(const api::Origin& origin, const Fields&... fields) {
  return {digest_of(encode(origin.source, fields...)),
          digest_of(encode(origin.previous_reading, fields...))};
}

// Without a file, the manifest itself is what its caller sent.
api::Origin origin_of_manifest(ByteView packed) {
  const std::optional<api::Manifest> manifest = api::unpack(packed, api::kMaxManifestBytes);
  const Digest digest = manifest ? manifest_digest(*manifest) : digest_of(packed);
  return {digest, digest};
}

}  // namespace

std::optional<results::Identity> identity_of(const Request& request) {
  std::optional<api::Command> command = decode<api::Command>(request.command);
  if (!command) return std::nullopt;
  const size_t tag = command->index();
  if (auto* add = std::get_if<api::AddSeats>(&*command)) {
    const api::Origin origin = std::exchange(add->origin, {});
    const api::Listing listing = std::max(add->listing, api::Listing::kWholeVenue);
    if (origin == api::Origin{})
      return identity_from(origin_of_manifest(add->packed_manifest), tag, listing,
                           add->confirmation);
    results::Identity identity = identity_from(origin, tag, listing, add->confirmation);
    identity.kind = origin.is_read_otherwise ? results::Identity::kFileThatIsReadOtherwise
                                             : results::Identity::kFile;
    identity.as_sent_before = encode(*command);
    return identity;
  }
  // These need no kind, since the event itself then compares the whole manifests.
  if (const auto* create = std::get_if<api::CreateEvent>(&*command))
    return identity_from(origin_of_manifest(create->packed_manifest), tag);
  const auto* reserve = std::get_if<api::ReserveEvent>(&*command);
  if (reserve == nullptr || reserve->digest == Digest{}) return std::nullopt;
  const api::Origin origin = reserve->origin != api::Origin{}
                                 ? reserve->origin
                                 : api::Origin{reserve->digest, reserve->digest};
  // A plain event's leaves the series out, so that it matches those that format 5 has stored.
  if (!reserve->is_series && reserve->series == 0)
    return identity_from(origin, tag, reserve->name, reserve->expected_demand, reserve->group);
  return identity_from(origin, tag, reserve->name, reserve->expected_demand, reserve->group,
                       reserve->is_series, reserve->series);
}

}  // namespace tessera::tenants
