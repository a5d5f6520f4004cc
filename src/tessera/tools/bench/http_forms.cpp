#include "tessera/tools/bench/http_forms.h"

#include <absl/strings/escaping.h>
#include <fmt/compile.h>
#include <openssl/evp.h>

#include <boost/json.hpp>

#include "tessera/tickets/json/scalars.h"

namespace tessera::bench {
namespace {

using Object = boost::json::object;
using Value = boost::json::value;

// ---- Requests. No label or reference of a benchmark needs an escape. ----

struct Form {
  std::string path;  // After the event's.
  fmt::memory_buffer fields;
};

template <class Format, class... Values>
void put(fmt::memory_buffer& out, const Format& format, const Values&... values) {
  fmt::format_to(fmt::appender(out), format, values...);
}

void write(Form& form, const api::HoldBest& hold, const api::SeatIndex& /*venue*/) {
  form.path = "/holds";
  put(form.fields, FMT_COMPILE(R"("buyer":"{}","best":{{"count":{}}},)"), hold.buyer, hold.count);
  if (const auto [event, order] = hold.replaces; order != 0)
    put(form.fields, FMT_COMPILE(R"("replaces":{{"event":"evt_{}","order":"ord_{}"}},)"), event,
        order);
}

void write_seats(Form& form, const api::SeatRuns& seats, const api::SeatIndex& venue) {
  put(form.fields, FMT_COMPILE(R"("seats":[)"));
  std::string_view comma;
  for (const api::SeatNumber seat : api::numbers_of(seats)) {
    const api::SeatLabel label = venue.label_of(seat);
    put(form.fields, FMT_COMPILE(R"({}{{"section":"{}","row":"{}","seat":"{}"}})"),
        std::exchange(comma, ","), label.section, label.row, label.seat);
  }
  form.fields.push_back(']');
}

void write(Form& form, const api::HoldSeats& hold, const api::SeatIndex& venue) {
  form.path = "/holds";
  put(form.fields, FMT_COMPILE(R"("buyer":"{}",)"), hold.buyer);
  write_seats(form, hold.seats, venue);
  form.fields.push_back(',');
}

void write(Form& form, const api::HoldPackage& hold, const api::SeatIndex& /*venue*/) {
  form.path = "/packages";
  if (hold.same_seats)
    put(form.fields, FMT_COMPILE(R"("same_seats":{{"count":{}}},)"), hold.same_seats->count);
  put(form.fields, FMT_COMPILE(R"("buyer":"{}","parts":[)"), hold.buyer);
  std::string_view comma;
  for (const api::Wish& part : hold.parts) {
    put(form.fields, FMT_COMPILE(R"({}{{"event":"evt_{}")"), std::exchange(comma, ","), part.event);
    if (part.best) put(form.fields, FMT_COMPILE(R"(,"best":{{"count":{}}})"), part.best->count);
    form.fields.push_back('}');
  }
  put(form.fields, FMT_COMPILE("],"));
}

// An exchange or a transfer.
void write(Form& form, const api::ChangeOrder& change, const api::SeatIndex& venue) {
  form.path = fmt::format("/orders/ord_{}/change", change.order);
  if (change.hold) {
    put(form.fields, FMT_COMPILE(R"("hold":"hold_{:016x}","hold_event":"evt_{}","give_up":{{)"),
        change.hold->value, change.hold_event);
  } else {
    put(form.fields, FMT_COMPILE(R"("to":"{}","pass_on":{{)"), change.to.value_or(0));
  }
  write_seats(form, (change.hold ? change.give_up : change.pass).seats, venue);
  put(form.fields, FMT_COMPILE("}},"));
}

void write(Form& form, const api::HoldStanding& hold, const api::SeatIndex& venue) {
  form.path = "/holds";
  put(form.fields, FMT_COMPILE(R"("buyer":"{}","standing":{{"pool":"{}","count":{}}},)"),
      hold.buyer, venue.manifest().pools.at(hold.standing.pool).name, hold.standing.count);
}

void write(Form& form, const api::Purchase& purchase, const api::SeatIndex& /*venue*/) {
  form.path = fmt::format(FMT_COMPILE("/holds/hold_{:016x}/purchase"), purchase.hold.value);
  put(form.fields, FMT_COMPILE(R"("reference":"{}",)"), purchase.reference);
}

void write(Form& form, const api::Release& release, const api::SeatIndex& /*venue*/) {
  form.path = fmt::format(FMT_COMPILE("/holds/hold_{:016x}/release"), release.hold.value);
}

void write(Form& form, const api::Refund& refund, const api::SeatIndex& /*venue*/) {
  form.path = fmt::format("/orders/ord_{}/refund", refund.order);
}

void write(Form& form, const api::ReadOrder& read, const api::SeatIndex& /*venue*/) {
  form.path = fmt::format("/orders/ord_{}", read.order);
}

void write(Form& form, const api::JoinList& join, const api::SeatIndex& venue) {
  if (join.wanted.standing.count > 0) {
    write(form, api::HoldStanding{join.buyer, join.wanted.standing}, venue);
  } else {
    write(form, api::HoldBest{join.buyer, join.wanted.best.count}, venue);
  }
  form.path = "/waiting-list";
}

void write(Form& form, const api::LeaveList& leave, const api::SeatIndex& /*venue*/) {
  form.path = fmt::format("/waiting-list/{}/leave", leave.buyer);
}

void write(Form& form, const api::ReadListEntry& read, const api::SeatIndex& /*venue*/) {
  form.path = fmt::format("/waiting-list/{}", read.buyer);
}

void write(Form& form, const api::ReadOffers& read, const api::SeatIndex& /*venue*/) {
  form.path = fmt::format("/offers?after={}&limit={}", read.after, read.limit);
}

void write(Form& /*form*/, const api::ReadAvailability& /*read*/, const api::SeatIndex& /*venue*/) {
}

template <class Command>
void write(Form& /*form*/, const Command& /*command*/, const api::SeatIndex& /*venue*/) {
  throw std::logic_error("no workload makes this request");
}

// ---- Answers ----

void require(bool condition, const char* otherwise) {
  if (!condition) throw std::runtime_error(otherwise);
}

std::string_view text(const Object& in, std::string_view name) { return in.at(name).as_string(); }

template <class T = uint64_t>
T number(const Object& in, std::string_view name) {
  return in.at(name).to_number<T>();
}

uint64_t decimal(const Object& in, std::string_view name) {
  return json::parse_decimal(text(in, name), name);
}

UnixMs time_in(const Object& in, std::string_view name) {
  return in.contains(name) ? json::parse_time(text(in, name), name) : 0;
}

api::OrderId order_in(const Object& in, std::string_view name = "order") {
  return in.contains(name) ? json::parse_order(text(in, name)) : 0;
}

api::EventId event_in(const Object& in, std::string_view name = "event") {
  return in.contains(name) ? json::parse_event(text(in, name)).value_or(0) : 0;
}

api::OrderRef ref_in(const Object& in, std::string_view name) {
  if (!in.contains(name)) return {};
  const Object& ref = in.at(name).as_object();
  require(number(ref, "version") == api::version_of(order_in(ref)), "a version is wrong");
  return {event_in(ref), order_in(ref)};
}

api::Counts counts_in(const Object& in) {
  return {number<uint32_t>(in, "free"), number<uint32_t>(in, "held"), number<uint32_t>(in, "sold"),
          number<uint32_t>(in, "blocked")};
}

template <class Named>
std::vector<api::Counts> counts_in(const Value& list, const std::vector<Named>& named) {
  std::vector<api::Counts> all;
  for (const Value& item : list.as_array()) {
    require(text(item.as_object(), "name") == named.at(all.size()).name, "a total's name is wrong");
    all.push_back(counts_in(item.get_object()));
  }
  return all;
}

// Without the opening, which a run with waiting lists chooses as it starts.
api::Terms terms_in(const Object& in) {
  return {number<uint32_t>(in, "max_per_buyer"), number(in, "hold_ms"),
          in.contains("max_hold_ms") ? number(in, "max_hold_ms") : 0, 0, time_in(in, "closes_at")};
}

api::EntryState state_in(const Object& in) {
  constexpr std::array kStates{"waiting",   "offered", "expired",   "released",
                               "purchased", "left",    "over_limit"};
  return api::EntryState(std::ranges::find(kStates, text(in, "state")) - kStates.begin());
}

// Checks the fields that every error has, but for its words, which may change.
client::Outcome outcome_in(const Object& in, unsigned http_status) {
  require(number(in, "status") == http_status, "its status is wrong");
  require(text(in, "type") == fmt::format("urn:tessera:{}", text(in, "code")), "its type is wrong");
  if (text(in, "outcome") == "not_done") return client::Outcome::kNotDone;
  require(text(in, "outcome") == "unknown", "its outcome is wrong");
  return client::Outcome::kUnknown;
}

// With the HTTP status that the manual gives it.
api::Status refusal_in(const Object& in, unsigned http_status, bool first_try) {
  using enum api::Status;
  auto status = kOk;
  for (size_t i = 1; i < api::kStatusCount && status == kOk; ++i) {
    if (api::name_of(static_cast<api::Status>(i)) == text(in, "code")) status = api::Status(i);
  }
  const auto among = [&](auto... some) { return ((status == some) || ...); };
  const unsigned expected = among(kInvalid, kUnknownSeat)                                   ? 400
                            : among(kUnknownEvent, kUnknownHold, kUnknownOrder, kNotJoined) ? 404
                            : among(kExpired, kReleased, kOrderRefunded, kEventArchived)    ? 410
                            : among(kIdReused)                                              ? 422
                                                                                            : 409;
  require(status != kOk, "its code is unknown");
  require(http_status == expected, "its status is wrong");
  // An altered repeat can overtake a first try.
  const client::Outcome outcome =
      first_try && status == kIdReused ? client::Outcome::kUnknown : client::Outcome::kNotDone;
  require(outcome_in(in, http_status) == outcome || status == kEventArchived,
          "its outcome is wrong");
  return status;
}

}  // namespace

http::Client::Call write_request(const client::Request& request, const api::SeatIndex& venue,
                                 bool counted_key) {
  Form form;
  std::visit([&](const auto& command) { write(form, command, venue); }, request.command);
  http::Client::Call call{
      .target = fmt::format(FMT_COMPILE("/v1/events/evt_{}{}"), request.event, form.path)};
  if (api::kind_of(request.command) == RequestKind::kRead) return call;
  call.method = "POST";
  call.content_type = "application/json";
  const RequestId id = request.id.value();
  call.headers.push_back(
      {"Idempotency-Key",
       fmt::format(FMT_COMPILE("{}{:016x}{:016x}:{}"), counted_key ? "tessera:" : "",
                   id.client.high, id.client.low, id.counter)});
  if (request.id_is_new) call.headers.push_back({"Tessera-First-Try", "true"});
  put(form.fields, FMT_COMPILE(R"("payload_base64":")"));
  const size_t encoded = (request.payload.size() + 2) / 3 * 4;
  std::string& bytes = call.body;
  bytes.reserve(form.fields.size() + encoded + 3);
  bytes.append("{").append(form.fields.data(), form.fields.size());
  bytes.resize(bytes.size() + encoded + 1);
  EVP_EncodeBlock(reinterpret_cast<uint8_t*>(&bytes[bytes.size() - encoded - 1]),
                  request.payload.data(), request.payload.size());
  bytes.back() = '"';  // Over the encoder's terminator.
  bytes += '}';
  return call;
}

// Turns one answer back into the result that it was written from.
class AnswerReader::Reading {
 public:
  Reading(AnswerReader& reader, const Object& in)
      : reader_(reader),
        venue_(reader.venue_),
        in_(in),
        stamp_{decimal(in, "position"), time_of("time", reader.time_)} {}

  [[nodiscard]] Stamp stamp() const { return stamp_; }

  api::Result refusal(unsigned http_status, bool first_try) {
    const api::Status status = refusal_in(in_, http_status, first_try);
    if (in_.contains("part")) return api::PartRefused{event_in(in_, "part"), status};
    if (status == api::Status::kConflict) return api::Conflict{places_in(in_).seats};
    if (status == api::Status::kSoldOut && in_.contains("may_return"))
      return api::SoldOut{number<uint32_t>(in_, "may_return")};
    if (status == api::Status::kOrderRefunded) return api::OrderRefunded{order_id()};
    return status;
  }

  // Only a hold, a join and a purchase create something.
  api::Result success(unsigned http_status) {
    if (in_.contains("wanted") && http_status <= 201) return entry();
    if (http_status == 201) return in_.contains("hold") ? api::Result(held()) : purchased();
    require(http_status == 200 && !in_.contains("hold"), "its status is wrong");
    if (in_.contains("offers")) return offers();
    if (in_.contains("sale")) return availability();
    if (in_.contains("order")) return order();
    if (in_.contains("amount")) return refunded_in(in_);
    if (in_.contains("difference")) return changed();
    return api::Status::kOk;
  }

 private:
  UnixMs time_of(std::string_view name, KnownTime& known) const {
    if (const std::string_view given = text(in_, name); given != known.text || given.empty()) {
      known = {std::string(given), json::parse_time(given, name)};
    }
    return known.time;
  }

  [[nodiscard]] api::OrderId order_id() const { return json::parse_order(text(in_, "order")); }

  static void check_tier(const Object& in, const api::Tier& tier) {
    require(text(in, "tier") == tier.name && number(in, "price") == tier.price,
            "a tier or a price is wrong");
  }

  [[nodiscard]] api::Places places_in(const Object& in) const {
    api::Places places;
    for (const Value& item : in.at("seats").as_array()) {
      const Object& seat = item.as_object();
      const auto found =
          venue_.find({text(seat, "section"), text(seat, "row"), text(seat, "seat")});
      if (!found) throw std::runtime_error("it has a seat that the event lacks");
      check_tier(seat, venue_.tier_of(*found));
      api::append_run(places.seats, {*found, 1});
    }
    if (const Value* item = in.if_contains("standing")) {
      const Object& standing = item->as_object();
      const uint16_t pool = venue_.find_pool(text(standing, "pool")).value();
      check_tier(standing, venue_.manifest().tiers[venue_.manifest().pools[pool].tier]);
      places.standing = {pool, number<uint16_t>(standing, "count")};
    }
    return places;
  }

  api::Held held() {
    return {json::parse_hold(text(in_, "hold")),
            places_in(in_),
            number(in_, "total"),
            time_of("expires_at", reader_.expiry_) - stamp_.time,
            0,
            parts()};
  }

  [[nodiscard]] api::Wanted wanted_in(const Object& in) const {
    api::Wanted wanted;
    if (const Value* item = in.at("wanted").as_object().if_contains("best")) {
      const Object& best = item->as_object();
      require(!best.contains("section") && !best.contains("tier"), "its wish is wrong");
      wanted.best.count = number<uint16_t>(best, "count");
      wanted.best.allow_split = best.contains("allow_split") && best.at("allow_split").as_bool();
    }
    if (const Value* item = in.at("wanted").as_object().if_contains("standing")) {
      const Object& standing = item->as_object();
      wanted.standing = {venue_.find_pool(text(standing, "pool")).value(),
                         number<uint16_t>(standing, "count")};
    }
    return wanted;
  }

  // Of an entry or an offer. It has only the ID unless that is live.
  [[nodiscard]] api::HoldInfo hold_in(const Object& in) const {
    const api::HoldId hold = json::parse_hold(text(in, "hold"));
    if (!in.contains("total")) return {hold};
    return {hold, decimal(in, "buyer"), places_in(in), number(in, "total"),
            time_in(in, "expires_at")};
  }

  [[nodiscard]] api::ListEntry entry() const {
    return {decimal(in_, "buyer"),
            wanted_in(in_),
            state_in(in_),
            in_.at("in_draw").as_bool(),
            in_.contains("place_in_line") ? number<uint32_t>(in_, "place_in_line") : 0,
            in_.contains("hold") ? std::optional(hold_in(in_)) : std::nullopt,
            order_in(in_)};
  }

  [[nodiscard]] api::OfferPage offers() const {
    api::OfferPage page{.next = decimal(in_, "next")};
    for (const Value& item : in_.at("offers").as_array()) {
      const Object& offer = item.as_object();
      const api::HoldInfo hold = hold_in(offer);
      page.offers.push_back({decimal(offer, "cursor"), hold.hold, decimal(offer, "buyer"),
                             wanted_in(offer), offer.at("in_draw").as_bool(), state_in(offer),
                             hold.places, hold.total, hold.deadline});
    }
    return page;
  }

  [[nodiscard]] std::vector<api::Part> parts() const {
    std::vector<api::Part> all;
    if (!in_.contains("parts")) return all;
    for (const Value& item : in_.at("parts").as_array()) {
      const Object& part = item.as_object();
      all.push_back({event_in(part), number(part, "total"), order_in(part),
                     part.contains("seats") ? places_in(part) : api::Places{}});
    }
    return all;
  }

  [[nodiscard]] api::OrderChanged changed() const {
    const api::OrderChanged result{number(in_, "charged"), number(in_, "repaid"),
                                   ref_in(in_, "taken"), ref_in(in_, "passed").order};
    require(number<int64_t>(in_, "difference") == result.difference(), "its difference is wrong");
    return result;
  }

  [[nodiscard]] api::Lineage lineage() const {
    const bool received = in_.contains("passed_from");
    api::Lineage result{order_in(in_, "package"), parts(),
                        ref_in(in_, received ? "passed_from" : "replaces"), received};
    if (in_.contains("package_reference"))
      result.package_reference = text(in_, "package_reference");
    if (const Value* passed = in_.if_contains("passed")) {
      result.passed = places_in(passed->as_object());
      result.passed_total = number(passed->as_object(), "total");
    }
    return result;
  }

  static api::Refunded refunded_in(const Object& in) {
    return {number<uint32_t>(in, "places"), number(in, "amount")};
  }

  [[nodiscard]] api::Purchased purchased() const {
    const Value* refunded = in_.if_contains("refunded");
    return {order_id(), number(in_, "total"),
            refunded != nullptr ? refunded_in(refunded->as_object()) : api::Refunded{}, parts()};
  }

  [[nodiscard]] api::Availability availability() const {
    const api::Manifest& manifest = venue_.manifest();
    constexpr std::array kStates{"open", "not_open", "closed", "paused"};
    require(in_.at("channels").as_array().empty(), "it has a channel");
    require(terms_in(in_.at("terms").as_object()) == manifest.terms, "its terms are wrong");
    return {api::SaleState(std::ranges::find(kStates, text(in_, "sale")) - kStates.begin()),
            counts_in(in_.at("total").as_object()),
            counts_in(in_.at("sections"), manifest.sections),
            counts_in(in_.at("tiers"), manifest.tiers),
            counts_in(in_.at("pools"), manifest.pools),
            number<api::Revision>(in_, "revision")};
  }

  [[nodiscard]] api::Order order() const {
    std::string payload;
    if (in_.contains("payload_base64")) {
      require(absl::Base64Unescape(std::string(text(in_, "payload_base64")), &payload),
              "its payload is not base64");
    }
    require(!in_.contains("payload") || text(in_, "payload") == payload, "its payloads differ");
    require(!in_.contains("reference_base64"), "it says that its reference is not text");
    require(number(in_, "version") == api::version_of(order_id()), "its version is wrong");
    const Object& refunded = in_.at("refunded").as_object();
    return {order_id(),
            decimal(in_, "buyer"),
            std::string(text(in_, "reference")),
            json::parse_time(text(in_, "purchased_at"), "purchased_at"),
            places_in(in_),
            number(in_, "total"),
            places_in(refunded),
            number(refunded, "total"),
            copy_of(bytes_of(payload)),
            api::Revision{},
            in_.contains("erased") && in_.at("erased").as_bool(),
            lineage()};
  }

  AnswerReader& reader_;
  const api::SeatIndex& venue_;
  const Object& in_;
  const Stamp stamp_;
};

void AnswerReader::read(api::EventId event, bool first_try, unsigned status, std::string_view body,
                        client::Reply& reply) {
  std::array<unsigned char, 4 * kKiB> memory;
  boost::json::monotonic_resource arena(memory.data(), memory.size());
  const Value parsed = boost::json::parse(body, &arena);
  const Object& in = parsed.as_object();
  if (status == 429 || status == 504) {
    reply.cause = status == 429 ? client::Cause::kShed : client::Cause::kTimedOut;
    const std::string_view code = text(in, "code");
    require(status == 504 ? code == "timed_out"
                          : code == "overloaded" || code == "too_many_connections",
            "its code is wrong");
    reply.outcome = outcome_in(in, status);
    return;
  }
  require(in.contains("position"), "it is not from the log");
  require(json::parse_event(text(in, "event")) == event, "it names another event");
  Reading reading(*this, in);
  reply.result = status < 400 ? reading.success(status) : reading.refusal(status, first_try);
  reply.cause = client::Cause::kAnswered;
  reply.outcome = status < 400 ? client::Outcome::kDone : client::Outcome::kNotDone;
  reply.stamp = reading.stamp();
}

}  // namespace tessera::bench
