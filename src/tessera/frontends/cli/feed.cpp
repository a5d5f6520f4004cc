#include "tessera/frontends/cli/commands.h"
#include "tessera/frontends/cli/sale_session.h"
#include "tessera/tickets/json/feed_receipt.h"

namespace tessera::cli {

void add_feed_commands(CLI::App& app) {
  using Kind = SaleSession::Kind;
  CLI::App& feed = *app.add_subcommand("feed", "Read every event's orders as one stream");
  feed.require_subcommand(1)->group("Selling");
  const auto read = std::make_shared<client::FeedRead>();
  const auto receipt = std::make_shared<std::string>();
  const auto add = [&](const std::string& name, const std::string& help, Kind kind,
                       const std::function<client::Reply(SaleSession&)>& call) -> CLI::App& {
    CLI::App& command = SaleSession::add(
        feed, name, help, kind, KeyKind::kOperator,
        [call](SaleSession& session) { session.print(session.require_done(call(session))); });
    command.add_option("consumer", read->consumer, "The consumer's name")->required();
    return command;
  };
  add("add", "Add a consumer, for which archiving then waits", Kind::kCatalogueWrite,
      [read](SaleSession& session) {
        client::Reply reply = session.try_call(api::AddConsumer{read->consumer});
        if (reply.is(api::Status::kInvalid)) reply.detail = json::kConsumerRules;
        return reply;
      });
  add("drop", "Forget a consumer, and how far it has read", Kind::kCatalogueWrite,
      [read](SaleSession& session) { return session.try_call(api::DropConsumer{read->consumer}); });
  SaleSession::add(
      feed, "list", "List the consumers, and how far behind each is", Kind::kCatalogue,
      KeyKind::kOperator, [](SaleSession& session) {
        session.print(session.require_done(session.client().list_consumers(session.timeout())));
      });
  add("read", "Print a page of records that a consumer has not acknowledged", Kind::kCatalogue,
      [read](SaleSession& session) {
        read->timeout = read->patience = session.timeout();
        return session.client().read_feed(*read);
      })
      .add_option("--limit", read->limit, "At most so many from each group")
      ->check(CLI::Range(uint32_t{1}, api::kMaxItemsPerPage));
  add("acknowledge", "Say that a consumer has stored a page", Kind::kCatalogueWrite,
      [read, receipt](SaleSession& session) {
        return session.client().acknowledge(json::parse_receipt(*receipt, read->consumer),
                                            session.timeout());
      })
      .add_option("receipt", *receipt, "The page's receipt")
      ->required();
}

}  // namespace tessera::cli
