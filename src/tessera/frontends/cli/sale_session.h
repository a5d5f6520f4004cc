// What the commands on events share: their flags, a client, and how a reply is shown.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "tessera/frontends/cli/cluster_flags.h"
#include "tessera/host/client/client.h"
#include "tessera/host/client/outcome.h"
#include "tessera/tickets/api/seat_index.h"
#include "tessera/tickets/json/fields.h"
#include "tessera/tickets/json/neighbours.h"

namespace tessera::cli {

// Exit codes, beside 0 for done and 1 for a command that failed on this machine.
constexpr int kExitNotDone = 2;
constexpr int kExitUnknown = 3;

// One run of one command. A call that is not done is reported, and then throws CLI::RuntimeError
// with its exit code.
class SaleSession final : public json::Neighbours {
 public:
  // What a command takes, beside its own flags.
  enum class Kind : uint8_t {
    kCatalogue,
    kCatalogueWrite,  // Nothing: a write that is repeated without a key, as kRepeatable is.
    kPlain,           // An event.
    kRepeatable,  // An event: a write that is repeated without a key, so any try may be a retry.
    kKeyed,  // An event, --key and a payload: a write that is not safe to repeat without its key.
  };

  // Adds a subcommand that runs `action`. Arguments that the caller adds come after the event.
  static CLI::App& add(CLI::App& parent, const std::string& name, const std::string& help,
                       Kind kind, KeyKind role, std::function<void(SaleSession&)> action);

  // These ask the cluster, once. A name that an archived event had is refused with an argument
  // that json::needs_event_id names, and with `needs_id`.
  api::EventId event(bool needs_id = false);
  const api::SeatIndex& index();
  // This one asks again if the event has been amended since. That ends the last index's life.
  const api::SeatIndex& index_for(const client::Reply& reply);

  api::EventId id_of(std::string_view reference) override;
  Found find(std::string_view reference) override;
  const api::SeatIndex& labels(api::EventId event, api::Revision least) override;

  client::Client& client();
  [[nodiscard]] Duration timeout() const { return timeout_; }
  [[nodiscard]] const std::string& cluster_file() const { return cluster_.file; }
  [[nodiscard]] const client::Operation& operation() const { return operation_; }
  [[nodiscard]] bool has_key() const { return !key_.empty(); }
  [[nodiscard]] bool wants_json() const { return json_; }

  // Sends the command to the event, or to the catalogue if it is one of those.
  client::Reply call(api::Command command) { return require_done(try_call(std::move(command))); }
  client::Reply try_call(api::Command command);
  // Like `call`, for one of many reads. If it is shed, it is tried again until the timeout.
  client::Reply read_page(const api::Command& command);
  // The session fills in the event, the key, the payload and the timeout.
  client::Reply try_amend(client::Amendment amendment);
  // Gives back a reply that is done.
  client::Reply require_done(client::Reply reply);
  [[nodiscard]] json::Object to_json(const client::Reply& reply);
  void print(const client::Reply& reply) { print(to_json(reply)); }
  void print(const json::Object& object) const;
  void run(api::Command command) { print(call(std::move(command))); }

  [[noreturn]] void report(const client::Reply& reply, json::Object extra) const;
  // Reports input that cannot become a command.
  [[noreturn]] void refuse(api::Status status, const std::string& detail,
                           json::Object extra = {}) const;

  [[noreturn]] void fail(bool unknown, std::string_view code, std::string_view title,
                         json::Object extra) const;

 private:
  [[nodiscard]] bool is_repeatable() const {
    return kind_ == Kind::kRepeatable || kind_ == Kind::kCatalogueWrite;
  }
  client::Reply look_up(api::EventId scope, const api::Command& command);
  const api::PackedManifest& packed_manifest();
  void learn_names(const std::vector<api::EventId>& dates);
  // Draws a key if none was given.
  RequestId request_id();

  Kind kind_ = Kind::kPlain;
  KeyKind role_ = KeyKind::kSale;
  ClusterFlags cluster_;
  Duration timeout_ = client::kDefaultTimeout;
  bool json_ = false;
  std::string event_text_;
  std::string key_;
  std::string payload_;
  client::Operation operation_;
  bool urgent_ = false;
  std::unique_ptr<client::Client> client_;
  std::optional<api::EventId> event_;
  bool name_reused_ = false;
  bool needs_id_ = false;
  std::optional<api::PackedManifest> packed_manifest_;
  std::optional<api::SeatIndex> index_;
  std::map<api::EventId, api::SeatIndex> neighbours_;
};

}  // namespace tessera::cli
