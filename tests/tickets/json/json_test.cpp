#include <gtest/gtest.h>

#include <boost/json/parse.hpp>

#include "tessera/base/codec.h"
#include "tessera/tickets/json/commands.h"
#include "tessera/tickets/json/manifest.h"
#include "tessera/tickets/json/results.h"

namespace tessera::json {
namespace {

const api::SeatIndex& venue() {
  static const api::SeatIndex index(api::grid_manifest(2, 20, 20, 100));
  return index;
}

api::Command hold_from(std::string_view text) {
  const Document value(text);
  Fields fields(value);
  api::Command command = read_hold(fields, venue());
  read_payload(fields);
  fields.finish();
  return command;
}

std::string complaint_about(std::string_view text) {
  try {
    hold_from(text);
  } catch (const Error& error) {
    return error.what();
  }
  return "none";
}

Object written(const api::Result& result) {
  Object out = make_object();
  write_result(out, result, {.position = ~uint64_t{0}, .time = 1'000}, &venue());
  return out;
}

TEST(Commands, ALabelIsFoundHoweverItsAccentsAreEncoded) {
  const auto hold = [](const std::string& stored, const std::string& typed, std::string text) {
    const api::SeatIndex index(
        {.tiers = {{"x", 1}, {stored, 2}},
         .sections = {{"x", {{"x", 0, {"x"}}}}, {stored, {{stored, 1, {stored}}}}},
         .pools = {{"x", 0, 5}, {stored, 0, 5}}});
    for (size_t at = 0; (at = text.find('?')) != std::string::npos;) text.replace(at, 1, typed);
    const Document value(text);
    Fields fields(value);
    return encode(read_hold(fields, index));
  };
  const std::string composed = "S\u00FCd";
  const std::string decomposed = "Su\u0308d";
  for (const char* text : {R"({"buyer":"1","seats":[{"section":"?","row":"?","seat":"?"}]})",
                           R"({"buyer":"1","best":{"count":1,"section":"?","tier":"?"}})",
                           R"({"buyer":"1","standing":{"count":1,"pool":"?"}})"}) {
    EXPECT_EQ(hold(composed, decomposed, text), hold(composed, composed, text));
    EXPECT_EQ(hold(decomposed, composed, text), hold(composed, composed, text));
    EXPECT_THROW(hold(composed, "Sud", text), Error);
  }
}

TEST(Results, OneThatDoesNotFitItsEventIsAnError) {
  for (const api::Result& result : std::vector<api::Result>{
           api::Held{.places = {{{800, 1}}}}, api::Held{.places = {{}, {1, 1}}},
           api::Held{.places = {{{0, 1}}}, .revision = 1}, api::Conflict{{{0, UINT32_MAX}}},
           api::SeatMap{.seat_count = UINT32_MAX}, api::Availability{.sections = {{}, {}, {}}}}) {
    EXPECT_THROW(written(result), std::exception) << result.index();
  }
  Object out = make_object();
  EXPECT_THROW(write_result(out, api::Availability{}, {}, nullptr), std::exception);
}

TEST(Results, AManifestThatIsNotWholeIsAnError) {
  EXPECT_THROW(index_of(api::PackedManifest{{1, 2, 3}}), std::runtime_error);
  std::vector<api::Manifest> broken(4, api::grid_manifest(1, 1, 2, 5));
  broken[0].sections[0].rows[0].tier = 1;
  broken[1].sections[0].rows[0].seats.clear();
  broken[2].pools[0].tier = 1;
  broken[3].channels.push_back({"presale", {{1, UINT32_MAX}}});
  for (const api::Manifest& manifest : broken)
    EXPECT_THROW(index_of(api::PackedManifest{pack(manifest)}), std::runtime_error);
}

TEST(Scalars, IdsRoundTripAtTheirLargest) {
  constexpr uint64_t kLargest = ~uint64_t{0};
  EXPECT_EQ(parse_event(event_text(kLargest)), kLargest);
  EXPECT_EQ(parse_hold(hold_text({kLargest})).value, kLargest);
  EXPECT_EQ(parse_order(order_text(kLargest)), kLargest);
  EXPECT_THROW(parse_order("ord_18446744073709551616"), Error);
  EXPECT_THROW(parse_decimal("18446744073709551616", "buyer"), Error);
  EXPECT_THROW(parse_decimal("-1", "buyer"), Error);
}

TEST(Scalars, ANumberIsAnEventsName) {
  EXPECT_FALSE(parse_event("2031"));
  EXPECT_FALSE(parse_event("evt_"));
  EXPECT_FALSE(parse_event("evt_1x"));
}

TEST(Scalars, TimesNeedAnOffset) {
  EXPECT_EQ(time_text(parse_time("2031-05-01T10:00:00+02:00", "t")), "2031-05-01T08:00:00.000Z");
  for (const char* text :
       {"1970-01-01T00:00:00.001Z", "2032-02-29T23:59:07.090Z", "9999-12-31T23:59:59.999Z"}) {
    EXPECT_EQ(time_text(parse_time(text, "t")), text);
  }
  EXPECT_THROW(parse_time("2031-05-01T10:00:00", "t"), Error);
  EXPECT_THROW(parse_time("infinite-future", "t"), Error);
  EXPECT_THROW(parse_time("1969-01-01T00:00:00Z", "t"), Error);
}

TEST(Commands, SeatsGoByLabelInAnyOrder) {
  const auto hold = std::get<api::HoldSeats>(hold_from(R"({"buyer": "7", "seats": [
      {"section": "S2", "row": "1", "seat": "2"}, {"section": "S2", "row": "1", "seat": "1"}],
      "standing": {"pool": "floor", "count": 3}})"));
  EXPECT_EQ(hold.buyer, 7);
  EXPECT_EQ(hold.seats, (api::SeatRuns{{400, 2}}));
  EXPECT_EQ(hold.standing.count, 3);
}

TEST(Commands, ErrorsNameTheField) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"[]", "the body must be a JSON object"},
      {"{}", "buyer is required"},
      {R"({"buyer": 1})", "a hold needs seats, best or standing"},
      {R"({"buyer": 1, "seats": null})", "seats must be an array"},
      {R"({"buyer": 1, "seats": [{"section": "S1", "row": 1}]})", "seats[0].row must be a string"},
      {R"({"buyer": 1, "best": {"count": 65538}})",
       "best.count must be a whole number up to 65535"},
      {R"({"buyer": 1, "best": {"count": 1.5}})", "best.count must be a whole number up to 65535"},
      {R"({"buyer": 1, "best": {"count": 1, "teir": ""}})", "unknown field 'best.teir'"},
      {R"({"buyer": 1, "best": {"count": 1, "tier": "x"}})", "the event has no tier 'x'"},
      {R"({"buyer": 1, "best": {"count": 1}, "payload_base64": "*"})",
       "payload_base64 is not base64"},
  };
  for (const auto& [text, complaint] : cases) EXPECT_EQ(complaint_about(text), complaint) << text;
  EXPECT_NE(complaint_about(std::string(100'000, '[')), "none");
}

TEST(Manifest, ReadsBackWhatWasWritten) {
  api::Manifest manifest = api::grid_manifest(2, 3, 4, 50);
  manifest.sections[0].name = "<b>\"Süd\"</b>";
  manifest.decimals = 0;
  manifest.terms = {4, 1'000, 3'000, 1'900'000'000'123, 1'900'000'100'000};
  Object out = make_object();
  write_manifest(out, manifest);
  const std::string text = to_text(out);
  const Document value(text);
  Fields fields(value);
  std::set<std::string> more_pools;
  EXPECT_EQ(read_manifest(fields, more_pools), manifest);
  EXPECT_NO_THROW(fields.finish());
}

TEST(Results, AHoldHasLabelsAndADeadline) {
  EXPECT_EQ(to_text(written(api::Held{{0xab}, {{{21, 1}}, {}}, 5000, 60'500})),
            R"({"hold":"hold_00000000000000ab","seats":[{"section":"S1","row":"2","seat":"2",)"
            R"("tier":"standard","price":5000}],"total":5000,)"
            R"("expires_at":"1970-01-01T00:01:01.500Z","position":"18446744073709551615",)"
            R"("time":"1970-01-01T00:00:01.000Z"})");
}

TEST(Results, BytesThatAreNotUtf8StillGiveJson) {
  const Object order = written(api::Order{.reference = "a\xff", .payload = {0xff, 0x00}});
  EXPECT_FALSE(order.contains("payload"));
  EXPECT_EQ(order.at("payload_base64"), "/wA=");
  EXPECT_EQ(order.at("reference_base64"), "Yf8=");
  EXPECT_NO_THROW(Document{to_text(order)});
}

TEST(Results, ALargeChangeHasRunsButNoLabels) {
  const api::Change block{.kind = api::ChangeKind::kBlocked, .places = {{{0, 800}}, {}}};
  const api::ChangePage page{{block, block}, 9};
  const Object change = written(page).at("changes").at(0).as_object();
  EXPECT_EQ(change.at("cursor"), "8");
  EXPECT_EQ(change.at("runs").at(0).at("count").to_number<int>(), 800);
  EXPECT_FALSE(change.contains("seats"));
  EXPECT_TRUE(is_large(page));
}

TEST(Parse, ARepeatedFieldIsAnErrorAtAnyDepthAndInAnySpelling) {
  for (const char* text : {R"({"a": 1, "b": 2, "a": 1})", R"({"x": [{"a": {"b": 1}, "a": 2}]})",
                           R"({"a": 1, "\u0061": 2})", "{} {}", "{"}) {
    EXPECT_THROW(Document{text}, Error) << text;
  }
  const std::string text = R"({"a":{"a":[{"a":1},{"a":-2}],"b":null},"b\n":"x\ty","c":true})";
  EXPECT_NO_THROW(Document{text});
}

TEST(Parse, TextAndATreeGiveTheSameFields) {
  const std::string text =
      R"({"a":{"a":[{"a":1},{"a":2}]},"b\n":"x\ty","c":true,"d":["","\u00e9"],)"
      R"("e":-1,"f":1e300,"g":null,"h":9007199254740992})";
  const auto check = [](Fields fields) {
    int sum = 0;
    fields.object("a", [&](Fields& inner) {
      inner.each("a", [&](Fields& item) { sum += item.number<int>("a"); });
    });
    EXPECT_EQ(sum, 3);
    EXPECT_EQ(fields.text("b\n"), "x\ty");
    EXPECT_TRUE(fields.flag("c"));
    EXPECT_EQ(fields.texts("d"), (std::vector<std::string>{"", "é"}));
    EXPECT_THROW(fields.finish(), Error);
    for (const char* name : {"e", "f", "g", "h"}) EXPECT_THROW(fields.id(name), Error) << name;
    EXPECT_NO_THROW(fields.finish());
  };
  check(Fields(Document(text)));
  check(Fields(boost::json::parse(text)));
}

TEST(Writer, BoostReadsBackAnyTextAndName) {
  for (size_t byte = 0; byte < 256; ++byte) {
    const std::string text = std::string(byte * 20, 'x') + static_cast<char>(byte) + ",";
    Writer out;
    out["a"] = text;
    out.object("b", [](Writer&) {});
    out.texts("c", std::vector{text, text, text});
    out["d"] = INT64_MIN;
    out["e"] = std::string_view();
    out.named(text) = UINT64_MAX;
    const Value kept(utf8_only(text));
    const Object wanted{{"a", kept},      {"b", Object()}, {"c", Array(3, kept)},
                        {"d", INT64_MIN}, {"e", ""},       {kept.get_string(), UINT64_MAX}};
    EXPECT_EQ(boost::json::parse(out.finish()), wanted);
  }
}

}  // namespace
}  // namespace tessera::json
