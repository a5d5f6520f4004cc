#pragma once

#include <map>
#include <ostream>

#include "tessera/replication/ports/log.h"
#include "tessera/replication/wire/entry.h"
#include "tessera/tickets/json/fields.h"

namespace tessera::audit {

// Writes a log's records as lines of JSON. See docs/backup.md.
class LogPrinter {
 public:
  // `with_bytes` adds commands and payloads as they were logged, in base64.
  LogPrinter(std::ostream& out, bool with_bytes) : out_(out), with_bytes_(with_bytes) {}

  // Takes the records oldest first. False if one cannot be decoded.
  bool print(RecordKind kind, Index index, ByteView record);

 private:
  // Where a body's separate payloads are, for when their record comes.
  struct AwaitedPayloads {
    wire::CoreHeader header;
    std::vector<std::pair<Position, uint32_t>> sizes;
  };

  bool print_vote(ByteView record);
  bool print_entry(Index index, ByteView record);
  void print_request(const Request& request, Stamp stamp, const wire::Origin& origin);
  bool print_payloads(Index index, ByteView record);
  void print_line(const json::Object& line);

  std::ostream& out_;
  bool with_bytes_;
  // At most what the log names: a thinned body's payloads may never come.
  std::map<std::pair<Index, wire::BodyId>, AwaitedPayloads> awaited_;
};

}  // namespace tessera::audit
