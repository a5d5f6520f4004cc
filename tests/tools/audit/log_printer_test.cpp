#include "tessera/tools/audit/log_printer.h"

#include <gtest/gtest.h>

#include <boost/json/parse.hpp>

#include "tessera/tickets/api/command.h"

namespace tessera::audit {
namespace {

class Printing : public testing::Test {
 protected:
  void add(const api::Command& command, std::string_view payload = "") {
    builder_.add(api::kind_of(command), api::event_id(1, 0), {{1, 2}, ++counter_}, encode(command),
                 bytes_of(payload));
  }

  // The lines for one entry at index 2 that holds all that was added, and for its payloads.
  std::vector<json::Object> print(bool with_bytes) {
    const wire::BuiltBody body = builder_.finish();
    const ByteView extra = ByteView(body.bytes).subspan(body.core_size);
    const wire::BodyRef ref{{{}, body.digest},
                            {{0x7f000001, 9}},
                            {body.core_size, static_cast<uint32_t>(extra.size())}};
    Bytes entry = encode(wire::kEntryRecordStart, wire::Entry{Term{3}, 1000, 0, {ref}});
    append(entry, ByteView(body.bytes).first(body.core_size));
    Bytes payloads = encode(wire::StoredPayload{ref.key.id});
    append(payloads, extra);

    std::stringstream text;
    LogPrinter printer(text, with_bytes);
    EXPECT_TRUE(printer.print(RecordKind::kEntry, Index{2}, entry));
    EXPECT_TRUE(printer.print(RecordKind::kPayload, Index{2}, payloads));
    std::vector<json::Object> lines;
    for (std::string line; std::getline(text, line);) {
      EXPECT_EQ(line.find('\x1b'), std::string::npos);
      lines.push_back(boost::json::parse(line).as_object());
    }
    return lines;
  }

  wire::BodyBuilder builder_{{1, 2}};
  uint64_t counter_ = 0;
};

TEST_F(Printing, GivesEachRequestALineWithoutItsPayload) {
  add(api::HoldSeats{7, {{4, 2}}}, "card");
  const auto lines = print(false);
  ASSERT_EQ(lines.size(), 3);
  EXPECT_EQ(lines[0], boost::json::parse(R"({"record": "entry", "index": 2, "term": 3,
      "time": "1970-01-01T00:00:01.000Z"})"));
  EXPECT_EQ(lines[1], boost::json::parse(R"({"record": "request", "position": "131072",
      "time": "1970-01-01T00:00:01.000Z", "from": "127.0.0.1:9", "role": "sale",
      "id": "00000000000000010000000000000002-1", "event": "evt_65536", "command": "hold_seats",
      "fields": {"buyer": "7", "seats": [{"first": 4, "count": 2}]}, "payload_bytes": 4})"));
  EXPECT_EQ(lines[2], boost::json::parse(R"({"record": "payloads", "index": 2, "bytes": 4})"));
}

TEST_F(Printing, MatchesPayloadsToTheirRequests) {
  add(api::HoldBest{}, "one");
  add(api::Purchase{}, "kept");
  add(api::Release{}, "three");
  const auto lines = print(true);
  ASSERT_EQ(lines.size(), 7);
  EXPECT_EQ(lines[2].at("payload_base64"), "a2VwdA==");
  EXPECT_EQ(lines[5].at("position"), lines[1].at("position"));
  EXPECT_EQ(lines[5].at("payload_base64"), "b25l");
  EXPECT_EQ(lines[6].at("position"), lines[3].at("position"));
  EXPECT_EQ(lines[6].at("payload_base64"), "dGhyZWU=");
}

TEST_F(Printing, UsersTextStaysText) {
  const std::string text = "\"}\n{\"record\":\"vote\"}\x1b[2J<b>=SUM(A1) é";
  add(api::Purchase{{}, text + "\xff"});
  const auto lines = print(false);
  ASSERT_EQ(lines.size(), 3);
  EXPECT_EQ(lines[1].at("fields").at("reference").as_string(), text + R"(\xff)");
}

TEST_F(Printing, AMalformedCommandIsShownAsSuch) {
  builder_.add(RequestKind::kWrite, 0, {}, Bytes{0xff}, {});
  EXPECT_EQ(print(false).at(1).at("command"), "malformed");
}

TEST(LogPrinter, RejectsRecordsThatCannotBeDecoded) {
  std::stringstream text;
  LogPrinter printer(text, true);
  for (const RecordKind kind : {RecordKind::kVote, RecordKind::kEntry, RecordKind::kPayload}) {
    EXPECT_FALSE(printer.print(kind, Index{1}, Bytes{0x80}));
  }
  EXPECT_EQ(text.str(), "");
}

}  // namespace
}  // namespace tessera::audit
