#include "tessera/tools/bench/batches.h"

#include <fmt/core.h>

#include <array>
#include <boost/json.hpp>

#include "tessera/host/net/poll.h"
#include "tessera/tools/bench/gateways.h"

namespace tessera::bench {
namespace {

// Leaves room under the limit for the largest call.
constexpr size_t kFullBytes = 960 * kKiB;

// No path or key of a benchmark needs an escape.
void append_item(std::string& out, const http::Client::Call& call) {
  out.append(call.method == "GET" ? R"({"method":"GET","path":")" : R"({"path":")");
  out.append(call.target) += '"';
  for (const auto& [name, value] : call.headers) {
    if (name == "Idempotency-Key") out.append(R"(,"key":")").append(value) += '"';
    if (name == "Tessera-First-Try") out.append(R"(,"first":)").append(value);
  }
  if (!call.body.empty()) out.append(R"(,"body":)").append(call.body);
  out += "}\n";
}

// One line of a batch's answer. Its body comes last, and is left for the item's caller to parse.
struct AnswerLine {
  // Throws std::exception.
  explicit AnswerLine(std::string_view line) {
    constexpr std::string_view kBody = R"(,"body":)";
    const size_t split = line.find(kBody);
    if (split == std::string_view::npos || !line.ends_with('}'))
      throw std::runtime_error("it has no body");
    std::array<unsigned char, 1024> memory;
    boost::json::monotonic_resource arena(memory.data(), memory.size());
    const auto parsed = boost::json::parse(std::string(line.substr(0, split)) += '}', &arena);
    const boost::json::object& head = parsed.as_object();
    item = head.at("item").to_number<size_t>();
    status = head.at("status").to_number<unsigned>();
    if (const auto* group = head.if_contains("group"))
      headers[kGroupHeader] = std::to_string(group->as_int64());
    if (const auto* pause = head.if_contains("retry_after"))
      headers[kRetryAfter] = std::to_string(pause->as_int64());
    body = line.substr(split + kBody.size(), line.size() - 1 - split - kBody.size());
  }

  size_t item = 0;
  unsigned status = 0;
  std::array<std::string, 2> headers;
  std::string_view body;
};

}  // namespace

void Batches::send(size_t gateway, http::Client::Call call) {
  Filling& batch = filling_[gateway];
  if (batch.items.empty()) batch.due = net::now() + kMaxWait;
  batch.deadline = std::max(batch.deadline, call.deadline);
  append_item(batch.lines, call);
  batch.items.push_back({call.owner, std::move(call.done)});
  if (batch.items.size() == max_items_ || batch.lines.size() > kFullBytes) send_batch(gateway);
}

Instant Batches::send_due(Instant now) {
  Instant next = kNever;
  for (size_t gateway = 0; gateway < filling_.size(); ++gateway) {
    if (filling_[gateway].due <= now) send_batch(gateway);
    next = std::min(next, filling_[gateway].due);
  }
  return next;
}

void Batches::send_batch(size_t gateway) {
  Filling batch = std::exchange(filling_[gateway], {});
  filling_[gateway].lines.reserve(batch.lines.size() * 5 / 4);
  const auto items = sent_.insert(sent_.end(), std::move(batch.items));
  const auto finish = [this, items](http::Answer answer) {
    if (answer.status == 200) {
      take_lines(*items, answer.body);
      answer.body = "the batch's answer has no line for it";
    }
    end_all(*items, answer);
    sent_.erase(items);
  };
  http_.send(gateway,
             {.method = "POST",
              .target = "/v1/batch",
              .content_type = "application/x-ndjson",
              .body = std::move(batch.lines),
              .deadline = batch.deadline,
              .progress = [this, items](std::string_view text) { return take_lines(*items, text); },
              .done = finish});
}

size_t Batches::take_lines(Items& items, std::string_view text) {
  size_t used = 0;
  for (size_t end = 0; (end = text.find('\n', used)) != std::string_view::npos; used = end + 1) {
    const std::string_view whole = text.substr(used, end - used);
    std::optional<AnswerLine> line;
    try {
      if (!items.at(line.emplace(whole).item).done) throw std::runtime_error("it is a repeat");
    } catch (const std::exception& error) {
      tally_.add_bad_answer(
          fmt::format("a batch's line is wrong ({}): {:.300}", error.what(), whole));
      continue;
    }
    auto done = std::exchange(items[line->item].done, nullptr);
    done({.status = line->status, .body = line->body, .headers = line->headers});
  }
  return used;
}

void Batches::end_all(Items& items, const http::Answer& answer) {
  for (Item& item : items) {
    if (item.done) std::exchange(item.done, nullptr)(answer);
  }
}

// Their lines leave all the same, as if they had been sent just before.
void Batches::abandon(uint32_t owner) {
  Items over;
  const auto take_from = [&](Items& items) {
    for (Item& item : items) {
      if (item.owner == owner && item.done)
        over.push_back({owner, std::exchange(item.done, [](const http::Answer&) {})});
    }
  };
  for (Filling& batch : filling_) take_from(batch.items);
  for (Items& items : sent_) take_from(items);
  end_all(over, {.end = http::Answer::End::kAbandoned});
}

}  // namespace tessera::bench
