// hold, extend, release, buy and refund, and the reads that go with them.
#include <fstream>
#include <thread>

#include "tessera/frontends/cli/commands.h"
#include "tessera/frontends/cli/sale_input.h"
#include "tessera/frontends/cli/sale_output.h"
#include "tessera/frontends/cli/sale_session.h"
#include "tessera/tickets/json/commands.h"
#include "tessera/tickets/json/results.h"

namespace tessera::cli {
namespace {

using Kind = SaleSession::Kind;

struct SaleFlags {
  std::string subject;  // A hold, an order or a buyer.
  PlaceFlags places;
  BestFlags best;
  std::optional<std::string> channel;
  bool all = false;
  std::vector<std::string> dates;
  bool same_seats = false;
  std::optional<std::string> other;        // The order that a hold replaces, or a change's hold.
  std::optional<std::string> other_event;  // Where that is.
  PlaceFlags passed;
  std::optional<std::string> to;
  Duration extension{};
  std::string reference;
  std::string payload_file;
  std::optional<std::string> cursor;
  bool follow = false;
};

CLI::App& add(CLI::App& app, const std::shared_ptr<SaleFlags>& flags, const char* name,
              const char* help, Kind kind, void (*action)(SaleSession&, const SaleFlags&)) {
  return *SaleSession::add(app, name, help, kind, KeyKind::kSale,
                           [flags, action](SaleSession& session) { action(session, *flags); })
              .group("Selling");
}

// It asks the same of each date.
json::Object package_of(json::Object part, const SaleFlags& flags) {
  json::Object package;
  if (flags.same_seats) {
    package["same_seats"] = part.at("best");
    part.erase("best");
  }
  json::Array& parts = package["parts"].emplace_array();
  for (const std::string& date : flags.dates) {
    part["event"] = date;
    parts.emplace_back(part);
  }
  return package;
}

void hold(SaleSession& session, const SaleFlags& flags) {
  json::Object request = flags.places.to_json();
  if (flags.channel) request["channel"] = *flags.channel;
  if (flags.other) request["replaces"] = json::Object{{"order", *flags.other}};
  if (flags.other_event) request["replaces"].as_object()["event"] = *flags.other_event;
  flags.best.put_into(request);
  if (api::is_series(session.event()) == flags.dates.empty())
    throw json::Error("a series needs --date for each date to hold, and other events take none");
  if (!flags.dates.empty()) request = package_of(std::move(request), flags);
  request["buyer"] = flags.subject;
  const json::Value value = std::move(request);
  json::Fields fields(value);
  session.run(flags.dates.empty() ? json::read_hold(fields, session.index(), &session)
                                  : json::read_package(fields, session));
}

std::optional<api::Places> part_of(SaleSession& session, const SaleFlags& flags) {
  const json::Value value = flags.places.to_json();
  if (value.as_object().empty()) return std::nullopt;
  json::Fields fields(value);
  return json::read_part(fields, session.index());
}

void extend(SaleSession& session, const SaleFlags& flags) {
  session.run(api::Extend{json::parse_hold(flags.subject), to_ms(flags.extension)});
}

void release(SaleSession& session, const SaleFlags& flags) {
  session.run(api::Release{json::parse_hold(flags.subject), part_of(session, flags)});
}

void buy(SaleSession& session, const SaleFlags& flags) {
  session.run(api::Purchase{json::parse_hold(flags.subject), flags.reference});
}

void refund(SaleSession& session, const SaleFlags& flags) {
  const api::Refund command{json::parse_order(flags.subject), part_of(session, flags),
                            flags.channel.value_or("")};
  if (!command.part && !flags.all) {
    if (api::is_series(session.event()))
      throw json::Error("give --all to refund the package on every date, or refund a date's order");
    if (flags.channel) throw json::Error("name the places that go to the channel, or give --all");
  }
  session.run(command);
}

void change_order(SaleSession& session, const SaleFlags& flags) {
  json::Object request{{"reference", flags.reference}};
  if (json::Object places = flags.places.to_json(); !places.empty()) request["give_up"] = places;
  if (json::Object places = flags.passed.to_json(); !places.empty()) request["pass_on"] = places;
  if (flags.to) request["to"] = *flags.to;
  if (flags.other) request["hold"] = *flags.other;
  if (flags.other_event) request["hold_event"] = *flags.other_event;
  if (flags.channel) request["channel"] = *flags.channel;
  const json::Value value = std::move(request);
  json::Fields fields(value);
  session.run(
      json::read_change(json::parse_order(flags.subject), fields, session.index(), session));
}

void show_hold(SaleSession& session, const SaleFlags& flags) {
  session.run(api::ReadHold{json::parse_hold(flags.subject)});
}

void show_order(SaleSession& session, const SaleFlags& flags) {
  if (flags.subject.empty() && flags.reference.empty())
    throw json::Error("give an order or --reference");
  const client::Reply reply = flags.subject.empty()
                                  ? session.call(api::FindOrder{flags.reference})
                                  : session.call(api::ReadOrder{json::parse_order(flags.subject)});
  if (!flags.payload_file.empty()) {
    std::ofstream file(flags.payload_file, std::ios::binary);
    file << text_of(reply.as<api::Order>().payload) << std::flush;
    if (!file)
      throw std::system_error(errno, std::generic_category(), "cannot write " + flags.payload_file);
  }
  session.print(reply);
}

void show_buyer(SaleSession& session, const SaleFlags& flags) {
  session.run(api::ReadBuyer{json::parse_decimal(flags.subject, "the buyer")});
}

void show_availability(SaleSession& session, const SaleFlags& /*flags*/) {
  // Its terms are known for the newest revision only.
  for (;;) {
    const client::Reply reply = session.call(api::ReadAvailability{});
    if (session.index_for(reply).revision() == reply.as<api::Availability>().revision)
      return session.print(reply);
  }
}

void show_map(SaleSession& session, const SaleFlags& flags) {
  const client::Reply reply = session.call(api::ReadSeatMap{flags.channel.value_or("")});
  json::Object map = session.to_json(reply);
  if (!session.wants_json())
    map["states"] = rows_of(session.index().manifest(), reply.get<api::SeatMap>());
  session.print(map);
}

void show_changes(SaleSession& session, const SaleFlags& flags) {
  constexpr Duration kPollGap = 200ms;
  for (api::Cursor cursor = json::parse_decimal(flags.cursor.value_or("0"), "the cursor");;) {
    const client::Reply reply = session.read_page(api::ReadChanges{cursor});
    const auto& [changes, next] = reply.as<api::ChangePage>();
    const api::SeatIndex& index = session.index_for(reply);
    cursor = next - changes.size();
    for (const api::Change& change : changes) {
      json::Object object;
      json::write_change(object, change, ++cursor, index);
      session.print(session.wants_json() ? object : json::Object{{"change", object}});
    }
    if (changes.empty() && !flags.follow) return;
    if (changes.size() < api::kMaxItemsPerPage && flags.follow)
      std::this_thread::sleep_for(kPollGap);
  }
}

void add_writes(CLI::App& app, const std::shared_ptr<SaleFlags>& flags) {
  CLI::App* command = &add(app, flags, "hold", "Hold seats or standing places", Kind::kKeyed, hold);
  command->add_option("--buyer", flags->subject, "The buyer's number")->required();
  flags->places.add_seats_to(*command, "Exactly these seats; repeat it for more rows");
  flags->places.add_standing_to(*command, "Standing places, alone or with seats");
  command->add_option("--channel", flags->channel, "Take the places from this channel");
  auto* best = flags->best.add_to(*command);
  auto* dates = command
                    ->add_option("--date", flags->dates,
                                 "In a series: hold this on that date; repeat it for each")
                    ->allow_extra_args(false);
  command
      ->add_flag("--same-seats", flags->same_seats,
                 "The best seats that are free on all those dates")
      ->needs(best, dates);
  auto* replaces =
      command
          ->add_option("--replaces", flags->other,
                       "For an exchange: an order that is not to count against the limits")
          ->excludes(dates);
  command->add_option("--replaces-event", flags->other_event, "If that is on another date")
      ->needs(replaces);

  command = &add(app, flags, "extend", "Give a hold a later deadline", Kind::kKeyed, extend);
  command->add_option("hold", flags->subject, "The hold's ID")->required();
  add_duration(*command, "--for", flags->extension, "The deadline, from now")->required();

  command = &add(app, flags, "release", "Give up a hold, or part of it", Kind::kKeyed, release);
  command->add_option("hold", flags->subject, "The hold's ID")->required();
  flags->places.add_seats_to(*command, "Only these seats");
  flags->places.add_standing_to(*command, "Only this many standing places");

  command = &add(app, flags, "buy", "Turn a hold into an order", Kind::kKeyed, buy);
  command->add_option("hold", flags->subject, "The hold's ID")->required();
  command->add_option("--reference", flags->reference,
                      "Your name for the order, unique in the event");

  command = &add(app, flags, "refund", "Refund an order, or part of it", Kind::kKeyed, refund);
  command->add_option("order", flags->subject, "The order's ID")->required();
  flags->places.add_seats_to(*command, "Only these seats");
  flags->places.add_standing_to(*command, "Standing places, counting those refunded before");
  command->add_option("--channel", flags->channel, "Send the seats to this channel");
  command->add_flag("--all", flags->all, "The whole order; a package or --channel needs it said")
      ->excludes("--seats", "--standing");

  command = &add(app, flags, "change", "Exchange an order's places, or pass them on", Kind::kKeyed,
                 change_order);
  command->add_option("order", flags->subject, "The order's ID")->required();
  flags->places.add_seats_to(*command, "Refund these seats", "--give-up");
  flags->places.add_standing_to(*command, "Standing places, counting those refunded before",
                                "--give-up-standing");
  command->add_option("--channel", flags->channel, "Send those seats to this channel");
  auto* taken = command->add_option("--hold", flags->other, "Buy this hold in their place");
  command->add_option("--hold-event", flags->other_event, "If it is on another date")->needs(taken);
  flags->passed.add_seats_to(*command, "Pass these seats to another buyer", "--pass-on");
  flags->passed.add_standing_to(*command, "Standing places, counting those passed on before",
                                "--pass-on-standing");
  command->add_option("--to", flags->to, "That buyer's number");
  command->add_option("--reference", flags->reference, "Your name for the new order");
}

void add_reads(CLI::App& app, const std::shared_ptr<SaleFlags>& flags) {
  CLI::App* command = &add(app, flags, "order", "Show an order", Kind::kPlain, show_order);
  auto* order = command->add_option("order", flags->subject, "The order's ID");
  command->add_option("--reference", flags->reference, "Find it by reference")->excludes(order);
  command->add_option("--save-payload", flags->payload_file, "Write its payload to this file");

  command = &add(app, flags, "show-hold", "Show a hold", Kind::kPlain, show_hold);
  command->add_option("hold", flags->subject, "The hold's ID")->required();

  command = &add(app, flags, "buyer", "Show a buyer's holds and orders", Kind::kPlain, show_buyer);
  command->add_option("buyer", flags->subject, "The buyer's number")->required();

  add(app, flags, "availability", "Show totals by section and tier, or a series' by date",
      Kind::kPlain, show_availability);
  add(app, flags, "map", "Show every seat: . free, h held, s sold, x blocked", Kind::kPlain,
      show_map)
      .add_option("--channel", flags->channel, "As a hold in this channel finds them");

  command = &add(app, flags, "changes", "List changes, oldest first", Kind::kPlain, show_changes);
  command->add_option("--after", flags->cursor, "A cursor, from a change or from the map");
  command->add_flag("--follow", flags->follow, "Keep waiting for more");
}

}  // namespace

void add_sale_commands(CLI::App& app) {
  const auto flags = std::make_shared<SaleFlags>();
  add_writes(app, flags);
  add_reads(app, flags);
}

}  // namespace tessera::cli
