#include "sim/harness/records.h"

#include <boost/core/demangle.hpp>

#include "sim/harness/violation.h"

namespace tessera::sim {
namespace {

template <class T>
std::optional<T> front(ByteView bytes) {
  T value{};
  return Reader(bytes).get(value) ? std::optional(value) : std::nullopt;
}

bool from_client(const Packet& packet) {
  return packet.key == KeyKind::kSale || packet.key == KeyKind::kOperator;
}

// Any value that the codec takes, field by field.
template <class T>
std::string show(const T& value) {
  if constexpr (std::is_enum_v<T> || std::is_integral_v<T>) {
    return std::to_string(static_cast<uint64_t>(value) % 10'000'000);
  } else if constexpr (std::same_as<T, std::string>) {
    return value;
  } else if constexpr (std::same_as<T, ByteView>) {
    return std::to_string(value.size()) + " bytes";
  } else if constexpr (std::same_as<T, Digest>) {
    return show(value.words[0]);
  } else if constexpr (codec::List<T> || codec::Array<T>) {
    std::string text;
    for (const auto& item : value) text += (text.empty() ? "" : " ") + show(item);
    return "[" + text + "]";
  } else if constexpr (codec::Optional<T>) {
    return value ? show(*value) : "-";
  } else if constexpr (codec::Variant<T>) {
    return std::visit(
        [](const auto& held) {
          const std::string name = boost::core::demangle(typeid(held).name());
          return name.substr(name.rfind(':') + 1) + show(held);
        },
        value);
  } else if constexpr (std::is_empty_v<T>) {
    return "";
  } else {
    std::string text;
    boost::pfr::for_each_field(
        value, [&](const auto& field) { text += (text.empty() ? "" : " ") + show(field); });
    return "{" + text + "}";
  }
}

}  // namespace

const RecordContents& RecordReader::inspect(RecordKind kind, ByteView record) {
  const Checksum digest = checksum_of(record);
  if (const auto found = seen_.find(digest); found != seen_.end()) return found->second;
  return seen_[digest] =
             kind == RecordKind::kEntry ? inspect_entry(record) : inspect_payload(record);
}

RecordContents RecordReader::inspect_entry(ByteView record) {
  const std::optional<wire::StoredEntry> stored = wire::take_stored_entry(record);
  require(stored && record.empty(), "durability: an entry is logged without its bodies");
  RecordContents contents{stored->entry.term};
  if (stored->entry.membership) contents.members = stored->entry.membership->members;
  for (const ByteView core : stored->cores) {
    cores_.emplace(Checksum{digest_of(core).words[0]}, copy_of(core));
    wire::CoreReader reader(core, false);
    for (Request request; reader.next(request);) {
      if (!request.payload.empty()) contents.payloads.push_back(digest_of(request.payload));
    }
  }
  return contents;
}

RecordContents RecordReader::inspect_payload(ByteView record) const {
  Reader head(record);
  wire::StoredPayload stored;
  require(head.get(stored) && cores_.contains(stored.core),
          "durability: payloads are logged before their entry");
  wire::CoreReader reader(cores_.at(stored.core), false);
  const std::optional<Bytes> extra = wire::unpack_extra(reader.header(), head.rest());
  require(extra.has_value(), "durability: a payload record is not whole");
  RecordContents contents;
  ByteView rest = *extra;
  for (Request request;
       reader.next(request) && request.payload_size <= rest.size() + request.payload.size();) {
    if (request.kind == RequestKind::kKeptPayload) continue;
    contents.payloads.push_back(digest_of(rest.first(request.payload_size)));
    rest = rest.subspan(request.payload_size);
  }
  return contents;
}

std::optional<wire::PeerMessage> peer_message(const Packet& packet) {
  wire::PeerHeader header;
  wire::PeerMessage message;
  const bool read = packet.key == KeyKind::kReplica && Reader(packet.message).get(header, message);
  return read ? std::optional(std::move(message)) : std::nullopt;
}

bool carries_body(const Packet& packet) {
  return from_client(packet) || is<wire::RepairPiece>(packet) || is<wire::ChunkPiece>(packet) ||
         is<wire::BodyPiece>(packet);
}

bool carries_answers(const Packet& packet) {
  if (packet.key == KeyKind::kReplica || from_client(packet)) return false;
  const auto message = front<wire::ToClient>(packet.message);
  return message && std::holds_alternative<wire::ParcelPiece>(message->news);
}

std::string describe(const Packet& packet) {
  if (from_client(packet)) return show(front<wire::ToReplica>(packet.message));
  if (packet.key != KeyKind::kReplica) return show(front<wire::ToClient>(packet.message));
  const auto header = front<wire::PeerHeader>(packet.message);
  return fmt::format("term {} {}", header ? show(header->term) : "?", show(peer_message(packet)));
}

}  // namespace tessera::sim
