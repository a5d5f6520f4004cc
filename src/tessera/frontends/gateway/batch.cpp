#include "tessera/frontends/gateway/batch.h"

#include <fmt/compile.h>

#include "tessera/frontends/gateway/routes.h"
#include "tessera/host/http/server.h"
#include "tessera/host/os/clock.h"
#include "tessera/tickets/json/batch_item.h"

namespace tessera::gateway {
namespace {

// How long an item's answer waits for others to share its write. If it waited for them all, every
// call of a batch would be as slow as the slowest.
constexpr Duration kGatherTime = 1ms;
constexpr size_t kUsualLineBytes = 384;

void append_line(std::string& out, size_t item, const http::Response& answer) {
  std::array<char, 64> start;
  out.append(start.data(), fmt::format_to(start.data(), FMT_COMPILE(R"({{"item":{},"status":{})"),
                                          item, answer.status) -
                               start.data());
  for (const auto& [name, value] : answer.headers) {
    if (name == "Tessera-Group") out.append(R"(,"group":)").append(value);
    if (name == "Retry-After") out.append(R"(,"retry_after":)").append(value);
    if (name == "Tessera-Cluster") out.append(R"(,"cluster":")").append(value) += '"';
  }
  out.append(R"(,"body":)").append(answer.body);
  if (answer.shared_rest) out += *answer.shared_rest;
  out.back() = '}';  // In place of the body's line break.
  out += '\n';
}

// Gathers the items' answers, and sends them in as few parts as it can.
class Batch {
 public:
  Batch(const Call& call, size_t items)
      : services(call.services),
        exchange(call.exchange),
        unanswered_(items),
        alarm_(services.loop.make_alarm([this] { send_gathered(); })) {}

  // `claim` covers the answer.
  void add(size_t item, const http::Response& answer, http::Claim claim) {
    --unanswered_;
    if (answer.size() > http::kSmallBytes) {
      std::string line;
      line.reserve(answer.size() + 256);
      append_line(line, item, answer);
      exchange->respond_in_part(part_of(std::move(line), std::move(claim)));
    } else {
      if (gathered_.empty()) {
        alarm_->ring_by(os::now() + kGatherTime);
        gathered_.reserve(std::min<size_t>(unanswered_ + 1, 64) * kUsualLineBytes);
      }
      append_line(gathered_, item, answer);
      claim_.set(gathered_.capacity());
    }
    if (unanswered_ > 0) return;
    alarm_.reset();
    send_gathered();
  }

  const Services& services;
  const std::shared_ptr<http::Exchange> exchange;

 private:
  static http::Response part_of(std::string lines, http::Claim claim) {
    return {.content_type = "application/x-ndjson",
            .headers = {{"Cache-Control", "no-store"},
                        {"X-Content-Type-Options", "nosniff"},
                        {"X-Accel-Buffering", "no"}},
            .shared_rest = share(std::move(lines), std::move(claim))};
  }

  void send_gathered() {
    http::Response part = part_of(std::exchange(gathered_, {}),
                                  std::exchange(claim_, http::Claim(&services.rooms.calls)));
    if (unanswered_ > 0) return exchange->respond_in_part(part);
    exchange->respond(std::move(part));
  }

  size_t unanswered_;
  std::string gathered_;
  http::Claim claim_{&services.rooms.calls};
  std::unique_ptr<http::Alarm> alarm_;
};

// To the handler, it is what a connection is for a lone request.
class Item final : public http::Exchange {
 public:
  Item(std::shared_ptr<Batch> batch, size_t number) : batch_(std::move(batch)), number_(number) {}

  // False if it has been refused.
  bool accept(std::string_view line) try {
    const json::BatchItem item = json::read_batch_item(line);
    keep_head(item);
    if (head_.size() > http::kMaxHeadBytes)
      return finish(handler().describe(http::Fault::kHeadTooLarge)), false;
    const auto verdict = handler().admit(request_);
    if (const auto* refusal = std::get_if<http::Response>(&verdict)) return finish(*refusal), false;
    terms_ = std::get<http::Admission>(verdict);
    if (terms_.operation == 0 || route_of(terms_.operation).form != Form::kJson)
      throw json::Error("only an operation that takes and gives JSON can be in a batch");
    if (!batch_->exchange->take_place(terms_.rank))
      return finish(handler().describe(http::Fault::kTooManyConnections)), false;
    if (item.body.size() > terms_.max_body_bytes)
      return finish(handler().describe(http::Fault::kBodyTooLarge)), false;
    request_.body_claim = http::Claim(terms_.room);
    if (!terms_.make_room_for_call(claim_, head_.size()) || !request_.make_room(item.body.size()))
      return finish(handler().describe(http::Fault::kNoRoom)), false;
    if (!item.body.empty()) request_.reserve_body(item.body.size());
    request_.body = item.body;
    return true;
  } catch (const json::Error& error) {
    return finish(to_response(problem_of(error.status(), error.what()))), false;
  }

  http::Request& request() override { return request_; }
  void respond(http::Response response) override { finish(response); }
  [[nodiscard]] bool is_open() const override { return batch_->exchange->is_open(); }
  [[nodiscard]] bool peer_has_closed() const override {
    return batch_->exchange->peer_has_closed();
  }

 private:
  [[nodiscard]] http::Handler& handler() const { return batch_->services.handler; }

  void finish(const http::Response& response) {
    request_.drop_body();
    http::Claim claim(terms_.room);
    if (response.size() > http::kSmallBytes && !claim.grow_to(response.size()))
      return finish(handler().describe(http::Fault::kNoRoom));
    handler().count(terms_.operation, response, os::now() - request_.arrived);
    batch_->add(number_, response, std::move(claim));
  }

  void keep_head(const json::BatchItem& item) {
    head_.reserve(item.method.size() + item.path.size() + item.key.value_or("").size());
    const auto keep = [this](std::string_view text) {
      head_.insert(head_.end(), text.begin(), text.end());
      return std::string_view(head_.end() - text.size(), text.size());
    };
    const http::Request& whole = batch_->exchange->request();
    request_.method = keep(item.method);
    request_.target = keep(item.path);
    if (item.key) request_.idempotency_key = keep(as_in_a_header(*item.key));
    request_.first_try = item.first;
    request_.shares_connection = true;
    request_.authorization = whole.authorization;
    request_.arrived = whole.arrived;
  }

  // HTTP drops the blanks around a value, and a retry may come alone.
  static std::string_view as_in_a_header(std::string_view key) {
    key.remove_prefix(std::min(key.find_first_not_of(" \t"), key.size()));
    return key.substr(0, key.find_last_not_of(" \t") + 1);
  }

  const std::shared_ptr<Batch> batch_;
  const size_t number_;
  http::Claim claim_;
  http::Admission terms_;
  absl::InlinedVector<char, 128> head_;  // A sale's fits.
  http::Request request_;
};

// Stops at one more than a batch may have.
std::vector<std::string_view> lines_of(std::string_view text) {
  std::vector<std::string_view> lines;
  while (!text.empty() && lines.size() <= kMaxBatchLines) {
    lines.push_back(text.substr(0, text.find('\n')));
    text.remove_prefix(std::min(text.size(), lines.back().size() + 1));
  }
  return lines;
}

bool has_item(std::string_view line) { return line.find_first_not_of(" \t\r") < line.size(); }

void start_items(const Call& call, std::span<const std::string_view> lines) {
  const auto batch = std::make_shared<Batch>(call, std::ranges::count_if(lines, has_item));
  for (size_t number = 0; number < lines.size(); ++number) {
    if (!has_item(lines[number])) continue;
    auto item = http::make_recycled<Item>(batch, number);
    if (item->accept(lines[number])) call.services.handler.handle(std::move(item));
  }
}

}  // namespace

void serve_batch(const SharedCall& call) {
  // Each item copies its own part, so that a slow one does not keep the whole.
  http::Request& request = call->exchange->request();
  std::string text = std::exchange(request.body, {});
  request.drop_body();
  text.reserve(text.size() + json::kLinePadding);
  const std::vector<std::string_view> lines = lines_of(json::without_byte_order_mark(text));
  if (lines.size() > kMaxBatchLines) {
    Problem problem = problem_of(http::Fault::kBodyTooLarge);
    problem.detail = fmt::format("a batch has at most {} lines", kMaxBatchLines);
    return call->exchange->respond(to_response(problem));
  }
  attempt(
      call, false,
      [&] {
        call->query_fields().finish();
        if (call->key) throw json::Error("a batch takes no Idempotency-Key; give each item a key");
        if (std::ranges::none_of(lines, has_item)) throw json::Error("the batch has no items");
      },
      [&] { start_items(*call, lines); });
}

}  // namespace tessera::gateway
