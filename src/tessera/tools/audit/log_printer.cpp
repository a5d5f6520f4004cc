#include "tessera/tools/audit/log_printer.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include "tessera/host/config/address.h"
#include "tessera/tickets/json/build.h"
#include "tessera/tickets/json/results.h"
#include "tessera/tools/audit/command_fields.h"

namespace tessera::audit {
namespace {

std::string base64_of(ByteView bytes) {
  return absl::Base64Escape({text_of(bytes).data(), bytes.size()});
}

}  // namespace

bool LogPrinter::print(RecordKind kind, Index index, ByteView record) {
  switch (kind) {
    case RecordKind::kVote:
      return print_vote(record);
    case RecordKind::kEntry:
      return print_entry(index, record);
    case RecordKind::kPayload:
      return print_payloads(index, record);
    case RecordKind::kRestart:
      print_line({{"record", "restart"}, {"index", number(index)}});
      return true;
  }
  return false;
}

bool LogPrinter::print_vote(ByteView record) {
  const auto decoded = wire::decode_vote(record);
  if (!decoded) return false;
  const wire::StoredVote& vote = decoded->vote;
  json::Object line{{"record", "vote"}, {"term", static_cast<uint64_t>(vote.term)}};
  if (vote.voted_for != kNoReplica) line["voted_for"] = vote.voted_for;
  print_line(line);
  return true;
}

bool LogPrinter::print_entry(Index index, ByteView record) {
  const auto stored = wire::take_stored_entry(record);
  if (!stored) return false;
  const wire::Entry& entry = stored->entry;
  json::Object line{{"record", "entry"},
                    {"index", number(index)},
                    {"term", static_cast<uint64_t>(entry.term)},
                    {"time", json::time_text(entry.time)}};
  if (entry.membership) {
    json::put_objects(
        line, "members", entry.membership->members, [](auto& out, const Member& member) {
          out = {{"address", member.moved_to},
                 {"incarnation", fmt::format("{:x}", static_cast<uint64_t>(member.incarnation))}};
        });
  }
  print_line(line);

  uint16_t ordinal = 0;
  for (size_t i = 0; i < entry.bodies.size(); ++i) {
    const wire::BodyRef& body = entry.bodies[i];
    wire::CoreReader reader(stored->cores[i], body.origin.from_operator);
    AwaitedPayloads awaited{reader.header()};
    for (Request request; reader.next(request);) {
      const Position position = position_of(index, ordinal++);
      print_request(request, {position, entry.time}, body.origin);
      if (request.kind != RequestKind::kKeptPayload && request.payload_size > 0) {
        awaited.sizes.emplace_back(position, request.payload_size);
      }
    }
    if (with_bytes_ && !awaited.sizes.empty()) awaited_[{index, body.key.id}] = std::move(awaited);
  }
  return true;
}

void LogPrinter::print_request(const Request& request, Stamp stamp, const wire::Origin& origin) {
  json::Object line{{"record", "request"}};
  json::write_stamp(line, stamp);
  line["from"] = config::to_string(origin.address);
  line["role"] = request.from_operator ? "operator" : "sale";
  if (request.kind != RequestKind::kRead) {
    const RequestId& id = request.id;
    line["id"] = fmt::format("{:016x}{:016x}-{}", id.client.high, id.client.low, id.counter);
  }
  if (request.scope != api::kCatalogue) line["event"] = json::event_text(request.scope);
  const auto command = decode<api::Command>(request.command);
  line["command"] = command ? api::name_of(*command) : "malformed";
  if (command) line["fields"] = fields_of(*command);
  line["payload_bytes"] = request.payload_size;
  if (with_bytes_) line["command_base64"] = base64_of(request.command);
  if (with_bytes_ && !request.payload.empty()) line["payload_base64"] = base64_of(request.payload);
  print_line(line);
}

bool LogPrinter::print_payloads(Index index, ByteView record) {
  Reader reader(record);
  wire::StoredPayload stored;
  if (!reader.get(stored)) return false;
  print_line({{"record", "payloads"}, {"index", number(index)}, {"bytes", reader.rest().size()}});

  const auto awaited = awaited_.extract({index, stored.body});
  if (!awaited) return true;
  // What a client sent may be nonsense without the log being damaged.
  const Bytes payloads =
      wire::unpack_extra(awaited.mapped().header, reader.rest()).value_or(Bytes());
  ByteView rest = payloads;
  for (const auto& [position, size] : awaited.mapped().sizes) {
    if (size > rest.size()) break;
    print_line({{"record", "payload"},
                {"position", std::to_string(position)},
                {"payload_base64", base64_of(rest.first(size))}});
    rest = rest.subspan(size);
  }
  return true;
}

void LogPrinter::print_line(const json::Object& line) { out_ << json::to_text(line) << '\n'; }

}  // namespace tessera::audit
