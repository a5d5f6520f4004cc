// All that the simulator reads out of log records and datagrams.
#pragma once

#include <string>

#include "sim/harness/fabric.h"
#include "tessera/base/checksum.h"
#include "tessera/replication/ports/log.h"
#include "tessera/replication/wire/peer_messages.h"

namespace tessera::sim {

struct RecordContents {
  Term term{};
  std::vector<Member> members;   // Of an entry that changes them.
  std::vector<Digest> payloads;  // Computed from the bytes that the record really holds.
};

class RecordReader {
 public:
  // For kEntry, and for kPayload after its entry. Throws Violation if the record is not whole.
  const RecordContents& inspect(RecordKind kind, ByteView record);

 private:
  RecordContents inspect_entry(ByteView record);
  [[nodiscard]] RecordContents inspect_payload(ByteView record) const;

  std::map<Checksum, RecordContents> seen_;  // Every replica writes the same records.
  std::map<Checksum, Bytes> cores_;
};

// Empty for a datagram that is not from one replica to another.
std::optional<wire::PeerMessage> peer_message(const Packet& packet);
template <class Message>
bool is(const Packet& packet) {
  const std::optional<wire::PeerMessage> message = peer_message(packet);
  return message && std::holds_alternative<Message>(*message);
}

// From a client, or as a repair, or in a transfer.
bool carries_body(const Packet& packet);
bool carries_answers(const Packet& packet);

// One line for the trace.
std::string describe(const Packet& packet);

}  // namespace tessera::sim
