#include "tessera/frontends/cli/event_create.h"

#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include "tessera/compat/client/origins.h"
#include "tessera/frontends/cli/sale_input.h"
#include "tessera/frontends/cli/sale_output.h"
#include "tessera/frontends/cli/sale_session.h"
#include "tessera/tickets/compare/difference.h"
#include "tessera/tickets/json/commands.h"
#include "tessera/tickets/json/manifest.h"
#include "tessera/tickets/json/proposal.h"
#include "tessera/tickets/manifest/cells.h"
#include "tessera/tickets/manifest/retries.h"

namespace tessera::cli {
namespace {

struct CreateFlags {
  std::string name;
  std::string csv;
  std::string grid;
  uint32_t standing = 0;
  std::vector<std::string> prices;
  std::optional<unsigned> decimals;
  std::string encoding = manifest::ImportOptions{}.encoding;
  std::vector<std::string> ignore;
  uint32_t max_per_buyer = 0;
  Duration hold_time = std::chrono::milliseconds(api::Terms{}.hold_ms);
  Duration max_hold_time{};
  std::optional<std::string> opens_at;
  std::optional<std::string> closes_at;
  uint64_t expected_demand = 0;
  std::optional<GroupId> group;
  std::optional<std::string> series;
  bool dry_run = false;
  bool only_new = false;
  std::optional<std::string> confirm;
  bool list_seats = false;
  bool waiting_list = false;
  std::optional<uint32_t> max_offers;
};

manifest::ImportOptions options_for_creation(const CreateFlags& flags) {
  return {.terms = {flags.max_per_buyer, to_ms(flags.hold_time), to_ms(flags.max_hold_time),
                    flags.opens_at ? json::parse_time(*flags.opens_at, "--opens-at") : 0,
                    flags.closes_at ? json::parse_time(*flags.closes_at, "--closes-at") : 0},
          .decimals = flags.decimals};
}

void read_prices(const CreateFlags& flags, manifest::ImportOptions& options) {
  for (const std::string& text : flags.prices) {
    const size_t equals = text.rfind('=');
    const api::Money price = manifest::price_in(text.substr(equals + 1), options);
    if (equals == std::string::npos) {
      options.default_price = price;
    } else {
      options.prices[text.substr(0, equals)] = price;
    }
  }
}

manifest::Import grid_of(const CreateFlags& flags, const manifest::ImportOptions& options) {
  const std::vector<std::string> parts = absl::StrSplit(flags.grid, 'x');
  if (parts.size() != 3) throw json::Error("--grid takes SECTIONSxROWSxSEATS, such as 4x20x25");
  if (!options.prices.empty()) throw json::Error("a grid has one price: give it without a tier");
  const uint64_t sections = manifest::parse_count("number of sections", parts[0], api::kMaxSeats);
  const uint64_t rows = manifest::parse_count("number of rows", parts[1], api::kMaxSeats);
  const uint64_t seats = manifest::parse_count("number of seats", parts[2], api::kMaxSeats);
  if (sections * rows * seats > api::kMaxSeats) {
    throw json::Error(fmt::format("an event has at most {} seats", api::kMaxSeats));
  }
  manifest::Import import{api::grid_manifest(sections, rows, seats, flags.standing)};
  import.manifest.terms = options.terms;
  import.manifest.decimals = decimals_of(options);
  if (options.default_price) import.manifest.tiers.at(0).price = *options.default_price;
  for (std::string& message : api::validate(import.manifest))
    import.problems.push_back({0, std::move(message)});
  return import;
}

manifest::Import import_of(const CreateFlags& flags, manifest::ImportOptions options) {
  try {
    options.encoding = flags.encoding;
    options.ignored_columns = flags.ignore;
    read_prices(flags, options);
    if (!flags.grid.empty()) return grid_of(flags, options);
    if (flags.csv.empty()) throw json::Error("give --csv or --grid");
    return manifest::import_csv(read_input(flags.csv, manifest::kMaxCsvBytes), options);
  } catch (const manifest::BadLine& bad) {
    throw json::Error(bad.what());
  }
}

json::Object errors_in(const std::vector<manifest::Problem>& problems) {
  json::Array errors;
  for (const manifest::Problem& problem : problems) {
    errors.push_back(
        json::Object{{"line", problem.line}, {"message", json::utf8_only(problem.message)}});
  }
  return {{"errors", errors}, {"detail", "the manifest has errors"}};
}

void refuse_if_any(SaleSession& session, const std::vector<manifest::Problem>& problems,
                   bool may_have_it = false) {
  if (problems.empty()) return;
  session.report(session.operation().after_bad_file(may_have_it), errors_in(problems));
}

void put_ignored(json::Object& out, const manifest::Import& import) {
  if (!import.ignored_lines.empty())
    out["ignored_lines"] = json::Array(import.ignored_lines.begin(), import.ignored_lines.end());
  if (import.ignored_columns.empty()) return;
  out["ignored_columns"] =
      json::Array(import.ignored_columns.begin(), import.ignored_columns.end());
}

json::Proposal proposal_of(const CreateFlags& flags) {
  json::Value given = json::Object{{"dry_run", flags.dry_run}, {"only_new", flags.only_new}};
  if (flags.confirm) given.get_object()["confirm"] = *flags.confirm;
  json::Fields fields(given);
  return json::read_proposal(fields);
}

client::Reply send_addition(SaleSession& session, const json::Proposal& proposal,
                            const manifest::Import& import) {
  const api::SeatIndex& event = session.index();
  std::vector<api::AddSeats> commands =
      proposal.commands_for(readings_to_send(import, event, session.has_key()), import.origin);
  if (commands.empty()) refuse_if_any(session, import.problems, event.revision() > 0);
  if (import.origin != api::Origin{}) {
    const client::Reply asked =
        session.client().call({.event = session.event(),
                               .command = client::asking_about_origins(event.revision()),
                               .timeout = session.timeout()});
    if (!asked.result) return session.operation().after_look_up(asked);
    if (asked.outcome != client::Outcome::kDone) client::drop_origins(commands, session.has_key());
  }
  client::Reply reply;
  for (api::AddSeats& command : commands) {
    reply = session.try_call(std::move(command));
    if (!reply.is(api::Status::kIdReused)) break;
  }
  if (reply.is(api::Status::kIdReused) && manifest::may_have_added(event, import.manifest))
    reply.outcome = client::Outcome::kUnknown;
  return reply;
}

void add_seats(SaleSession& session, const CreateFlags& flags) {
  const json::Proposal proposal = proposal_of(flags);
  if (api::is_series(session.event())) throw json::Error("a series has no places; name a date");
  const api::SeatIndex& event = session.index();
  const manifest::Import import =
      import_of(flags, manifest::options_for_adding_to(event.manifest()));
  if (flags.dry_run) refuse_if_any(session, import.problems);
  json::Object out;
  if (!flags.dry_run) {
    // It is sent even if it seems to have problems, since it may be the retry of one that had none.
    // The errors below are the event's as it is now, and a repeat must give the first answer.
    const bool may_be_repeat = session.has_key();
    const client::Reply reply = send_addition(session, proposal, import);
    if (reply.result != api::Result{api::Status::kMismatch} || may_be_repeat) {
      out = session.to_json(session.require_done(reply));
      put_ignored(out, import);
      return session.print(out);
    }
  }
  api::Difference difference = compare::difference(event, import.manifest, proposal.listing);
  proposal.check_confirmation(event.manifest(), import.manifest, difference.problems);
  if (!flags.dry_run || !difference.problems.empty() || difference.unlisted.any()) {
    json::Array& errors = out["errors"].emplace_array();
    for (const std::string& problem : difference.problems)
      errors.push_back(json::Object{{"message", json::utf8_only(problem)}});
    out["detail"] = "the file does not fit the event";
    if (difference.unlisted.any()) json::write_unlisted(out, difference.unlisted, event);
    session.report(client::rejection(api::Status::kMismatch), out);
  }
  proposal.write_dry_run(out, difference, event.manifest(), import.manifest);
  put_ignored(out, import);
  session.print(out);
}

// An earlier release may have created the event from a file that this one refuses.
void accept_if_repeated(SaleSession& session, const std::string& name, manifest::Import& import) {
  client::Client* client = nullptr;
  try {
    client = &session.client();
  } catch (const std::exception&) {
    return;  // The file's errors come before those of the cluster file.
  }
  const client::Reply found =
      client->call({.command = api::FindEvent{name}, .timeout = session.timeout()});
  if (!found.result) session.report(found, errors_in(import.problems));
  const auto* entry = found.get<api::EventEntry>();
  if (entry == nullptr || entry->retired) return;
  const client::PackedEvent event = client::pack_event({.name = name,
                                                        .manifest = import.manifest,
                                                        .older_readings = import.older_readings,
                                                        .origin = import.origin});
  if (is_repeat_of(event, *entry)) return import.problems.clear();
  const client::Reply asked =
      client->call({.command = asking_if_repeated(event), .timeout = session.timeout()});
  if (!asked.result) session.report(asked, errors_in(import.problems));
  if (asked.outcome == client::Outcome::kDone) import.problems.clear();
}

std::string name_of(const CreateFlags& flags) {
  const json::Value named = json::Object{{"name", flags.name}};
  json::Fields fields(named);
  return json::read_event_name(fields);
}

// Nobody can be in line yet, so no buyer is passed over in the moment that the event has no list.
json::Object add_list(SaleSession& session, api::EventId event, const CreateFlags& flags) {
  const auto call = [&](api::Command command) {
    return session.client().call(
        {.event = event, .command = std::move(command), .timeout = session.timeout()});
  };
  // A repeat leaves the list as it is, since its cap may have been changed meanwhile.
  client::Reply reply = call(api::ReadList{});
  if (reply.is(api::Status::kNoWaitingList)) reply = call(api::SetList{flags.max_offers});
  if (reply.outcome != client::Outcome::kDone) {
    reply.detail =
        "the event exists, but may lack its list, so repeat the command. " + reply.detail;
    reply.outcome = client::Outcome::kUnknown;
  }
  return session.to_json(session.require_done(std::move(reply)));
}

void create(SaleSession& session, const CreateFlags& flags) {
  const std::string name = name_of(flags);
  manifest::Import import = import_of(flags, options_for_creation(flags));
  if (!flags.dry_run && !import.problems.empty() && import.was_read_whole())
    accept_if_repeated(session, name, import);
  refuse_if_any(session, import.problems);

  json::Object out;
  if (!flags.dry_run) {
    const client::Reply created = session.require_done(
        session.client().create_event({.name = name,
                                       .manifest = import.manifest,
                                       .expected_demand = flags.expected_demand,
                                       .group = flags.group,
                                       .timeout = session.timeout(),
                                       .older_readings = import.older_readings,
                                       .origin = import.origin,
                                       .series = flags.series ? session.id_of(*flags.series) : 0}));
    out = session.to_json(created);
    if (flags.waiting_list)
      out["waiting_list"] = add_list(session, created.as<api::EventEntry>().event, flags);
  }
  json::write_summary(out, import.manifest);
  put_ignored(out, import);
  if (flags.list_seats) out["rows"] = rows_of(import.manifest);
  session.print(out);
}

void create_series(SaleSession& session, const CreateFlags& flags) {
  const manifest::ImportOptions options = options_for_creation(flags);
  session.print(session.require_done(session.client().create_event(
      {.name = name_of(flags),
       .manifest = api::series_manifest(options.terms, decimals_of(options)),
       .expected_demand = flags.expected_demand,
       .group = flags.group,
       .timeout = session.timeout(),
       .is_series = true})));
}

void add_terms_flags(CLI::App& command, CreateFlags& flags) {
  command.add_option("--decimals", flags.decimals, "The currency's (default: 2)")
      ->check(CLI::Range(api::kMaxDecimals));
  command.add_option("--max-per-buyer", flags.max_per_buyer,
                     "Held and sold places (default: no limit)");
  add_duration(command, "--hold-time", flags.hold_time, "How long a hold lasts");
  add_duration(command, "--max-hold-time", flags.max_hold_time,
               "With extensions (default: twice that)");
  command.add_option("--opens-at", flags.opens_at, "Such as 2031-05-01T10:00:00+02:00");
  command.add_option("--closes-at", flags.closes_at, "In the same form");
  command.add_option("--expected-demand", flags.expected_demand,
                     "Decides its group; any unit that all events share");
  command.add_option("--group", flags.group, "Put it in this group");
}

// Returns --csv.
CLI::Option* add_sheet_flags(CLI::App& command, CreateFlags& flags) {
  auto* csv =
      command.add_option("--csv", flags.csv, "A venue's spreadsheet, or - for standard input");
  command.add_option("--price", flags.prices, "TIER=49.50, or 49.50 for places that have no price")
      ->allow_extra_args(false);
  command.add_option("--encoding", flags.encoding, "The spreadsheet's, such as windows-1252")
      ->capture_default_str()
      ->needs(csv);
  command
      .add_option("--ignore", flags.ignore,
                  "Columns that say nothing about the sale, as notes,door")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->needs(csv);
  return csv;
}

}  // namespace

void add_event_create(CLI::App& event) {
  const auto flags = std::make_shared<CreateFlags>();
  CLI::App& command = SaleSession::add(event, "create", "Create an event; safe to repeat",
                                       SaleSession::Kind::kCatalogueWrite, KeyKind::kOperator,
                                       [flags](SaleSession& session) { create(session, *flags); });
  command.add_option("name", flags->name, "The event's name")->required();
  auto* csv = add_sheet_flags(command, *flags);
  auto* grid = command.add_option("--grid", flags->grid, "A plain venue: SECTIONSxROWSxSEATS")
                   ->excludes(csv);
  command.add_option("--standing", flags->standing, "Standing places beside the grid")->needs(grid);
  add_terms_flags(command, *flags);
  command.add_option("--series", flags->series, "Make it a date of this series");
  auto* list = command.add_flag("--waiting-list", flags->waiting_list,
                                "Sell in line, with a draw among those who join before --opens-at");
  command
      .add_option("--max-offers", flags->max_offers, "Of that list, live at once (default: any)")
      ->needs(list);
  command.add_flag("--dry-run", flags->dry_run, "Only check the venue; needs no cluster");
  command.add_flag("--list-seats", flags->list_seats, "Also print every row's seats");

  CLI::App& adding =
      SaleSession::add(event, "add-seats", "Add the new places in a spreadsheet of the whole venue",
                       SaleSession::Kind::kKeyed, KeyKind::kOperator,
                       [flags](SaleSession& session) { add_seats(session, *flags); });
  add_sheet_flags(adding, *flags)->required();
  adding.add_flag("--dry-run", flags->dry_run, "Only show the difference");
  adding.add_flag("--only-new", flags->only_new,
                  "The file has only new places; needs --dry-run, and then --confirm");
  adding.add_option("--confirm", flags->confirm,
                    "The confirmation that the dry run of --only-new printed");
}

void add_series_commands(CLI::App& app) {
  CLI::App& series =
      *app.add_subcommand("series", "Create a series; `event` manages it and its dates")
           ->require_subcommand(1)
           ->group("Selling");
  const auto flags = std::make_shared<CreateFlags>();
  CLI::App& command =
      SaleSession::add(series, "create", "Create a series, without dates; safe to repeat",
                       SaleSession::Kind::kCatalogueWrite, KeyKind::kOperator,
                       [flags](SaleSession& session) { create_series(session, *flags); });
  command.add_option("name", flags->name, "The series' name")->required();
  add_terms_flags(command, *flags);
}

}  // namespace tessera::cli
