// `tessera event`: what an operator does with an event.
#include <fmt/core.h>

#include "tessera/frontends/cli/commands.h"
#include "tessera/frontends/cli/event_corrections.h"
#include "tessera/frontends/cli/event_create.h"
#include "tessera/frontends/cli/placement.h"
#include "tessera/frontends/cli/sale_input.h"
#include "tessera/frontends/cli/sale_output.h"
#include "tessera/frontends/cli/sale_session.h"
#include "tessera/tickets/json/commands.h"
#include "tessera/tickets/json/manifest.h"

namespace tessera::cli {
namespace {

using Kind = SaleSession::Kind;

// Joins the lists that the pages have under `name`. `read` gives the next page, or an empty one.
// Blocked pools are the same on every page.
void print_pages(SaleSession& session, std::string_view name,
                 const std::function<client::Reply()>& read) {
  json::Array all;
  while (true) {
    const json::Object page = session.to_json(read());
    const json::Array& items = page.at(name).as_array();
    all.insert(all.end(), items.begin(), items.end());
    if (!items.empty()) continue;
    json::Object whole{{name, all}};
    if (const json::Value* pools = page.if_contains("pools")) whole["pools"] = *pools;
    return session.print(whole);
  }
}

void list_events(SaleSession& session) {
  api::EventId after = 0;
  print_pages(session, "events", [&] {
    client::Reply reply = session.call(api::ListEvents{after});
    for (const api::EventEntry& entry : reply.as<api::EventPage>().events) after = entry.event;
    return reply;
  });
}

void list_blocks(SaleSession& session) {
  api::SeatNumber from = 0;
  print_pages(session, "blocks", [&] {
    client::Reply reply = session.call(api::ReadBlocks{from});
    for (const api::BlockedRun& run : reply.as<api::BlockPage>().runs)
      from = run.seats.first + run.seats.count;
    return reply;
  });
}

void show_manifest(SaleSession& session) {
  const api::Manifest& manifest = session.index().manifest();
  json::Object out{{"event", json::event_text(session.event())}};
  if (session.wants_json()) {
    json::write_manifest(out["manifest"].emplace_object(), manifest);
  } else {
    json::write_summary(out, manifest);
    json::write_terms(out, manifest.terms);
    out["rows"] = rows_of(manifest);
  }
  session.print(out);
}

// A page at a time, so that any number of orders fits in memory.
void export_orders(SaleSession& session, bool byte_order_mark) {
  if (byte_order_mark && session.wants_json()) throw json::Error("--bom is for CSV, not --json");
  session.index();  // So that a refusal comes before any output.
  if (byte_order_mark) write_output("\xEF\xBB\xBF");
  if (!session.wants_json()) write_output(order_csv_header(session.event()));
  for (api::ExportOrders next{.with_payloads = session.wants_json()};;) {
    const client::Reply reply = session.read_page(next);
    const std::vector<api::Order>& orders = reply.as<api::OrderPage>().orders;
    // Last, so that an export which fails gives nothing to archive with.
    if (orders.empty()) return fmt::print(stderr, "seen: {}\n", next.seen);
    next.after = orders.back().id;
    next.seen = reply.as<api::OrderPage>().seen;
    if (session.wants_json()) {
      const json::Object page = session.to_json(reply);
      for (const json::Value& order : page.at("orders").as_array())
        session.print(order.as_object());
    } else {
      for (const api::Order& order : orders)
        write_output(order_csv(session.event(), order, session.index_for(reply)));
    }
  }
}

void add_freezing(CLI::App& event) {
  SaleSession::add(event, "freeze", "Stop holds from expiring, as while payments are down",
                   Kind::kKeyed, KeyKind::kOperator,
                   [](SaleSession& session) { session.run(api::FreezeHolds{}); });
  SaleSession::add(event, "thaw", "Let holds age again, each with the time that it had left",
                   Kind::kKeyed, KeyKind::kOperator,
                   [](SaleSession& session) { session.run(api::ThawHolds{}); });
  SaleSession::add(event, "frozen", "Show whether holds are frozen", Kind::kPlain, KeyKind::kSale,
                   [](SaleSession& session) { session.run(api::ReadFreeze{}); });
}

void add_seat(CLI::App& event) {
  const auto label = std::make_shared<json::Value>(json::Object());
  CLI::App& command =
      SaleSession::add(event, "seat", "Show the hold or order that has a seat", Kind::kPlain,
                       KeyKind::kOperator, [label](SaleSession& session) {
                         json::Fields fields(*label);
                         session.run(api::ReadSeat{json::read_seat(fields, session.index())});
                       });
  for (const char* part : {"section", "row", "seat"}) {
    const auto take = [label, part](const std::string& text) { label->get_object()[part] = text; };
    command.add_option_function<std::string>(part, take, "Its label")->required();
  }
}

void add_cancel(CLI::App& event) {
  const auto yes = std::make_shared<bool>();
  const auto cancel = [yes](SaleSession& session) {
    if (!*yes) throw CLI::ValidationError("--yes", "it was given as false, so nothing is done");
    if (api::is_series(session.event(/*needs_id=*/true)))
      throw json::Error("cancel a series date by date");
    session.run(api::CancelEvent{});
  };
  SaleSession::add(event, "cancel", "End the sale for good, and refund every order", Kind::kKeyed,
                   KeyKind::kOperator, cancel)
      .add_flag("--yes", *yes, "Confirms the cancellation")
      ->required();
}

void add_archive(CLI::App& event) {
  const auto seen = std::make_shared<std::optional<std::string>>();
  const auto yes = std::make_shared<bool>();
  const auto archive = std::make_shared<api::Archive>();
  CLI::App& command = SaleSession::add(
      event, "archive", "Delete the event's holds and orders for good; pause and export first",
      Kind::kRepeatable, KeyKind::kOperator, [=](SaleSession& session) {
        if (!*yes) throw CLI::ValidationError("--yes", "it was given as false, so nothing is done");
        if (*seen) archive->seen = json::parse_decimal(**seen, "--seen");
        session.print(session.require_done(session.client().archive_event(
            session.event(/*needs_id=*/true), *archive, session.timeout())));
      });
  command.add_flag("--yes", *yes, "Confirms the deletion")->required();
  command.add_option("--seen", *seen, "The number that `event export` printed at its end");
  command.add_flag("--discard-payloads", archive->discard_payloads,
                   "Even if that export was CSV, which has no payloads");
  command.add_flag("--force", archive->force,
                   "Even while it sells, and without --seen even if it has orders");
}

}  // namespace

void add_event_commands(CLI::App& app) {
  CLI::App& event = *app.add_subcommand("event", "Create and manage events")->require_subcommand(1);
  event.group("Selling");
  add_event_create(event);
  SaleSession::add(event, "list", "List the events", Kind::kCatalogue, KeyKind::kSale, list_events);
  SaleSession::add(event, "show", "Show the seats, prices and terms", Kind::kPlain, KeyKind::kSale,
                   show_manifest);
  SaleSession::add(event, "pause", "Stop new holds", Kind::kKeyed, KeyKind::kOperator,
                   [](SaleSession& session) { session.run(api::Pause{}); });
  SaleSession::add(event, "resume", "Allow new holds again", Kind::kKeyed, KeyKind::kOperator,
                   [](SaleSession& session) { session.run(api::Resume{}); });
  add_freezing(event);
  add_seat(event);
  add_corrections(event);
  add_event_placement(event);
  SaleSession::add(event, "blocks", "List blocked places", Kind::kPlain, KeyKind::kOperator,
                   list_blocks);
  const auto bom = std::make_shared<bool>();
  SaleSession::add(event, "export", "Print all orders as CSV, or with --json one on each line",
                   Kind::kPlain, KeyKind::kOperator,
                   [=](SaleSession& session) { export_orders(session, *bom); })
      .add_flag("--bom", *bom, "Start with the byte-order mark by which Excel knows UTF-8");
  add_cancel(event);
  add_archive(event);
  add_series_commands(app);
}

}  // namespace tessera::cli
