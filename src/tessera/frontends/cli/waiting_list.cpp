// `tessera waiting-list`: joining, offers, the operator's settings, and the audit of the draw.
#include "tessera/tickets/json/waiting_list.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <algorithm>
#include <thread>

#include "tessera/frontends/cli/commands.h"
#include "tessera/frontends/cli/sale_input.h"
#include "tessera/frontends/cli/sale_output.h"
#include "tessera/frontends/cli/sale_session.h"
#include "tessera/tools/audit/draw.h"

namespace tessera::cli {
namespace {

struct ListFlags {
  std::string buyer;
  BestFlags best;
  PlaceFlags places;
  std::optional<uint32_t> max_offers;
  std::string cursor = "0";
  bool follow = false;
  std::optional<std::string> commitment;
};

api::BuyerId buyer_of(const ListFlags& flags) {
  return json::parse_decimal(flags.buyer, "the buyer");
}

void show_entry(SaleSession& session, api::Command command) {
  json::Object entry = session.to_json(session.call(std::move(command)));
  // It is the log's, but a person would take it for the place in line.
  if (!session.wants_json()) entry.stable_erase("position");
  session.print(entry);
}

void join(SaleSession& session, const ListFlags& flags) {
  json::Object request = flags.places.to_json();
  flags.best.put_into(request);
  request["buyer"] = flags.buyer;
  const json::Value value = std::move(request);
  json::Fields fields(value);
  show_entry(session, json::read_join(fields, session.index()));
}

// Each item of the page is a line of JSON, or a row of a table, which has no room for the places.
void print_items(SaleSession& session, const client::Reply& page, std::string_view name) {
  json::Object all = session.to_json(page);
  for (json::Value& item : all.at(name).as_array()) {
    if (session.wants_json()) session.print(item.as_object());
    for (const char* nested : {"seats", "standing", "wanted"})
      item.as_object().stable_erase(nested);
  }
  if (!session.wants_json()) session.print(json::Object{{name, all.at(name)}});
}

using OnPage = std::function<void(const client::Reply&)>;

// Returns the cursor at which they end for now.
uint64_t read_offers(SaleSession& session, uint64_t cursor, const OnPage& on_page) {
  for (;;) {
    const client::Reply reply = session.read_page(api::ReadOffers{cursor});
    if (reply.as<api::OfferPage>().offers.empty()) return cursor;
    on_page(reply);
    cursor = reply.as<api::OfferPage>().next;
  }
}

void read_entries(SaleSession& session, const OnPage& on_page) {
  for (uint32_t after = 0;;) {
    const client::Reply reply = session.read_page(api::ExportList{after});
    if (reply.as<api::EntryPage>().entries.empty()) return;
    on_page(reply);
    after = reply.as<api::EntryPage>().next;
  }
}

void show_offers(SaleSession& session, const ListFlags& flags) {
  constexpr Duration kPollGap = 100ms;
  const OnPage print = [&](const client::Reply& page) { print_items(session, page, "offers"); };
  uint64_t cursor = read_offers(session, json::parse_decimal(flags.cursor, "the cursor"), print);
  while (flags.follow) {
    std::this_thread::sleep_for(kPollGap);
    cursor = read_offers(session, cursor, print);
  }
}

void export_entries(SaleSession& session, const ListFlags& /*flags*/) {
  read_entries(session, [&](const client::Reply& page) { print_items(session, page, "entries"); });
}

void print_lots(const std::vector<audit::Draw::Lot>& lots, bool as_json) {
  std::string text = as_json ? "" : "buyer,lot,state\r\n";
  for (const auto& [lot, buyer, state] : lots) {
    const std::string_view name = json::name_of(state);
    text += as_json ? fmt::format(R"({{"buyer":"{}","lot":"{:015x}","state":"{}"}}{})", buyer, lot,
                                  name, '\n')
                    : fmt::format("{},{:015x},{}\r\n", buyer, lot, name);
    if (text.size() > 64 * kKiB) write_output(std::exchange(text, {}));
  }
  write_output(text);
}

// A slip in typing it must not pass for an unfair draw.
std::optional<std::string> commitment_of(const ListFlags& flags) {
  if (!flags.commitment) return std::nullopt;
  if (flags.commitment->size() != 2 * sizeof(api::DrawBytes) ||
      !std::ranges::all_of(*flags.commitment, absl::ascii_isxdigit))
    throw json::Error("the commitment must be 64 hexadecimal digits");
  return absl::AsciiStrToLower(*flags.commitment);
}

void repeat_draw(SaleSession& session, const ListFlags& flags) {
  const std::optional<std::string> published = commitment_of(flags);
  const auto list = session.call(api::ReadList{}).as<api::ListInfo>();
  if (!list.secret) session.refuse(api::Status::kNotOpen, "the draw is at the opening");
  const auto fail = [&](const std::string& detail) {
    session.fail(false, "unfair", "The list does not follow its draw", {{"detail", detail}});
  };
  const std::string commitment = api::hex_of(api::commitment_to(*list.secret));
  if (commitment != published.value_or(api::hex_of(list.commitment)))
    fail("the secret's SHA-256 is " + commitment + ", which is not the commitment");

  audit::Draw draw(*list.secret);
  read_offers(session, 0, [&](const client::Reply& page) {
    for (const api::Offer& offer : page.as<api::OfferPage>().offers) draw.add(offer);
  });
  read_entries(session, [&](const client::Reply& page) {
    for (const api::ListEntry& entry : page.as<api::EntryPage>().entries) draw.add(entry);
  });
  if (!draw.breach().empty()) fail(draw.breach());
  print_lots(draw.take_lots(), session.wants_json());
  fmt::print(stderr, "The secret {} fits the commitment, and the offers follow the lots.\n",
             api::hex_of(*list.secret));
}

}  // namespace

void add_waiting_list_commands(CLI::App& app) {
  using enum SaleSession::Kind;
  CLI::App& list = *app.add_subcommand("waiting-list", "Sell an event's places fairly, in line");
  list.require_subcommand(1)->group("Selling");
  const auto flags = std::make_shared<ListFlags>();
  const auto add = [&](const char* name, const char* help, SaleSession::Kind kind, KeyKind role,
                       void (*action)(SaleSession&, const ListFlags&)) -> CLI::App& {
    return SaleSession::add(list, name, help, kind, role,
                            [flags, action](SaleSession& session) { action(session, *flags); });
  };
  const auto add_buyer = [&](CLI::App& command) -> CLI::App& {
    command.add_option("--buyer", flags->buyer, "The buyer's number")->required();
    return command;
  };

  add("set", "Give an event a list, for good, or change its cap", kKeyed, KeyKind::kOperator,
      [](SaleSession& session, const ListFlags& given) {
        if (api::is_series(session.event())) throw json::Error(json::kSeriesHasNoList);
        session.run(api::SetList{given.max_offers});
      })
      .add_option("--max-offers", flags->max_offers, "That may be live at once, or 0 for no cap");
  add("show", "Show the list's length, its offers and its draw", kPlain, KeyKind::kSale,
      [](SaleSession& session, const ListFlags& /*given*/) { session.run(api::ReadList{}); });

  CLI::App& joining = add_buyer(add("join", "Put a buyer in line", kKeyed, KeyKind::kSale, join));
  flags->best.add_to(joining);
  flags->places.add_standing_to(joining, "Standing places, in place of --best");
  add_buyer(add("leave", "Take a buyer out of line, and release any offer", kKeyed, KeyKind::kSale,
                [](SaleSession& session, const ListFlags& given) {
                  show_entry(session, api::LeaveList{buyer_of(given)});
                }));
  add_buyer(add("entry", "Show a buyer's place in line, or offer", kPlain, KeyKind::kSale,
                [](SaleSession& session, const ListFlags& given) {
                  show_entry(session, api::ReadListEntry{buyer_of(given)});
                }));

  CLI::App& offers =
      add("offers", "List offers, oldest first", kPlain, KeyKind::kSale, show_offers);
  offers.add_option("--after", flags->cursor, "The cursor of an offer, or the one from `show`");
  offers.add_flag("--follow", flags->follow, "Keep waiting for more");
  add("export", "List every entry", kPlain, KeyKind::kOperator, export_entries);
  add("draw", "Repeat the draw, check the offers against it, and print it as CSV", kPlain,
      KeyKind::kOperator, repeat_draw)
      .add_option("--commitment", flags->commitment, "The one that was published beforehand");
}

}  // namespace tessera::cli
