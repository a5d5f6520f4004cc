#include "tessera/frontends/cli/event_corrections.h"

#include "tessera/frontends/cli/sale_input.h"
#include "tessera/frontends/cli/sale_session.h"
#include "tessera/tickets/json/commands.h"
#include "tessera/tickets/manifest/cells.h"
#include "tessera/tickets/manifest/import.h"

namespace tessera::cli {
namespace {

// Most flags go straight into the body that the gateway would get, so that one code reads both.
struct CorrectionFlags {
  json::Object body;
  std::string subject;  // A channel or an order.
  PlaceFlags places;
  std::vector<std::string> prices;
  std::vector<std::pair<std::string, std::string>> shares;
  std::vector<std::string> pools;
  Duration hold_time{};
  Duration max_hold_time{};
  std::optional<uint64_t> expected_demand;
  std::optional<unsigned> decimals;

  [[nodiscard]] json::Value with_places() const {
    json::Object all = places.to_json(/*areas=*/true);
    all.insert(body.begin(), body.end());
    if (!pools.empty()) all["pools"] = json::Array(pools.begin(), pools.end());
    json::Array standing;
    for (const auto& [pool, count] : shares)
      standing.push_back(
          json::Object{{"pool", pool}, {"count", json::parse_decimal(count, "the count")}});
    if (!standing.empty()) all["standing"] = standing;
    return all;
  }
};

class Subcommand {
 public:
  Subcommand(CLI::App& event, const char* name, const char* help,
             void (*action)(SaleSession&, const CorrectionFlags&))
      : app(SaleSession::add(
            event, name, help, SaleSession::Kind::kKeyed, KeyKind::kOperator,
            [flags = flags, action](SaleSession& session) { action(session, *flags); })) {}

  template <class T = std::string>
  CLI::Option* field(const std::string& flag, const char* name, const std::string& help) {
    return app.add_option_function<T>(
        flag, [flags = flags, name](const T& value) { flags->body[name] = value; }, help);
  }
  void add_places() {
    flags->places.add_seats_to(app, "Seats; without any, the whole row or section");
  }
  void add_pools() {
    app.add_option("--pool", flags->pools, "A whole pool of standing places")
        ->allow_extra_args(false);
  }
  void add_window(const std::string& none) {
    field("--opens-at", "opens_at", "Such as 2031-05-01T10:00:00+02:00, or none" + none);
    field("--closes-at", "closes_at", "In the same form");
  }

  std::shared_ptr<CorrectionFlags> flags = std::make_shared<CorrectionFlags>();
  CLI::App& app;
};

json::Array prices_of(const CorrectionFlags& flags, const api::Manifest& event) {
  const manifest::ImportOptions units = flags.decimals
                                            ? manifest::ImportOptions{.decimals = flags.decimals}
                                            : manifest::options_for_adding_to(event);
  json::Array prices;
  for (const std::string& text : flags.prices) {
    const size_t equals = text.rfind('=');
    if (equals == std::string::npos) throw json::Error("--price takes TIER=49.50");
    try {
      prices.push_back(json::Object{{"tier", text.substr(0, equals)},
                                    {"price", manifest::price_in(text.substr(equals + 1), units)}});
    } catch (const manifest::BadLine& bad) {
      throw json::Error(bad.what());
    }
  }
  return prices;
}

void amend(SaleSession& session, const CorrectionFlags& flags) {
  const api::SeatIndex& index = session.index();
  json::Object body = flags.body;
  if (flags.hold_time > 0us) body["hold_ms"] = to_ms(flags.hold_time);
  if (flags.max_hold_time > 0us) body["max_hold_ms"] = to_ms(flags.max_hold_time);
  if (!flags.prices.empty()) body["prices"] = prices_of(flags, index.manifest());
  if (flags.decimals) body["decimals"] = *flags.decimals;
  if (body.empty() && !flags.expected_demand) throw json::Error("give something to change");
  const json::Value value = std::move(body);
  json::Fields fields(value);
  const api::Amend change = json::read_amend(fields, index);
  client::Reply reply =
      session.try_amend({.amend = change, .expected_demand = flags.expected_demand});
  if (reply.is(api::Status::kInvalid)) reply.detail = json::explain_invalid(change);
  session.print(session.require_done(reply));
}

void rename(SaleSession& session, const CorrectionFlags& flags) {
  const json::Value value = flags.body;
  json::Fields fields(value);
  session.print(session.require_done(session.try_amend({.name = json::read_event_name(fields)})));
}

template <auto kRead>
void change_places(SaleSession& session, const CorrectionFlags& flags) {
  const json::Value value = flags.with_places();
  json::Fields fields(value);
  if constexpr (std::invocable<decltype(kRead), json::Fields&, const api::SeatIndex&>) {
    session.run(kRead(fields, session.index()));
  } else {
    session.run(kRead(flags.subject, fields, session.index()));
  }
}

void erase_payload(SaleSession& session, const CorrectionFlags& flags) {
  session.run(api::ErasePayload{json::parse_order(flags.subject)});
}

}  // namespace

void add_corrections(CLI::App& event) {
  Subcommand amending(event, "amend",
                      "Change terms, prices or expected demand; live holds keep theirs", amend);
  amending.add_window("");
  add_duration(amending.app, "--hold-time", amending.flags->hold_time, "How long a new hold lasts");
  add_duration(amending.app, "--max-hold-time", amending.flags->max_hold_time, "With extensions");
  amending.field<uint32_t>("--max-per-buyer", "max_per_buyer",
                           "Held and sold places, or 0 for no limit");
  amending.app.add_option("--price", amending.flags->prices, "TIER=49.50")->allow_extra_args(false);
  amending.app
      .add_option("--decimals", amending.flags->decimals,
                  "The currency's, for an event that was stored without them")
      ->check(CLI::Range(api::kMaxDecimals));
  amending.app.add_option("--expected-demand", amending.flags->expected_demand,
                          "In any unit that all events share");

  Subcommand(event, "rename", "Give the event another name; the old one still finds it", rename)
      .field("name", "name", "The new name")
      ->required();

  Subcommand block(event, "block", "Take places off sale", change_places<json::read_block>);
  block.add_places();
  block.add_pools();
  block.field("--reason", "reason", "Why")->required();
  block.app.add_flag_callback(
      "--even-taken", [flags = block.flags] { flags->body["even_taken"] = true; },
      "Named seats too may be held or sold, and are blocked once they come free");

  Subcommand unblock(event, "unblock", "Put blocked places back on sale",
                     change_places<json::read_unblock>);
  unblock.add_places();
  unblock.add_pools();

  Subcommand aside(event, "set-aside", "Keep places for holds that name a channel",
                   change_places<json::read_set_aside>);
  aside.app.add_option("channel", aside.flags->subject, "The channel's name, new or not")
      ->required();
  aside.add_places();
  aside.app.add_option("--standing", aside.flags->shares, "The channel's total in a pool")
      ->option_text("POOL COUNT")
      ->allow_extra_args(false);
  aside.add_window(" to follow the event");
  aside.app.add_flag_callback(
      "--allow-empty", [flags = aside.flags] { flags->body["allow_empty"] = true; },
      "Make it even without places, for refunds to fill");

  Subcommand open(event, "open-channel", "Give a channel's places to the general sale",
                  change_places<json::read_open_channel>);
  open.app.add_option("channel", open.flags->subject, "The channel's name")->required();
  open.flags->places.add_seats_to(open.app,
                                  "Only these seats, or this row or section; the channel stays");

  Subcommand erase(event, "erase-payload", "Delete an order's payload for good, and keep the sale",
                   erase_payload);
  erase.app.add_option("order", erase.flags->subject, "The order's ID")->required();
}

}  // namespace tessera::cli
