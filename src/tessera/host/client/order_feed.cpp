#include "tessera/host/client/order_feed.h"

#include "tessera/host/client/outcome.h"

namespace tessera::client {
namespace {

// There must be some requests. The replies come in their order.
void submit_all(const Submit& submit, std::vector<Request> requests,
                std::function<void(std::vector<Reply>&)> then) {
  struct Gathering {
    std::vector<Reply> replies;
    size_t left = 0;
    std::function<void(std::vector<Reply>&)> then;
  };
  const auto all = std::make_shared<Gathering>(
      Gathering{std::vector<Reply>(requests.size()), requests.size(), std::move(then)});
  for (size_t at = 0; at < requests.size(); ++at) {
    submit(std::move(requests[at]), [all, at](Reply&& reply) {
      reply.encoded = {};
      all->replies[at] = std::move(reply);
      if (--all->left == 0) all->then(all->replies);
    });
  }
}

void sweep(const Submit& submit, const FeedRead& read, Reply listed, const Callback& done) {
  listed.encoded = {};
  const api::ConsumerList list = listed.as<api::ConsumerList>();
  const auto found = std::ranges::find(list.consumers, read.consumer, &api::Consumer::name);
  if (found == list.consumers.end() || read.limit == 0) {
    listed.outcome = Outcome::kNotDone;
    listed.result = read.limit == 0 ? api::Status::kInvalid : api::Status::kUnknownConsumer;
    return done(std::move(listed));
  }
  std::vector<Request> requests;
  requests.reserve(list.groups.size());
  for (const GroupId group : list.groups) {
    requests.push_back({.event = api::group_scope(group),
                        .command = api::ReadFeed{*found, read.limit},
                        .timeout = read.patience});
  }
  auto join = [listed, groups = list.groups, consumer = *found,
               done](std::vector<Reply>& replies) mutable {
    api::FeedPage whole{{consumer}};
    for (size_t at = 0; at < replies.size(); ++at) {
      if (const auto* page = replies[at].get<api::FeedPage>()) {
        std::ranges::copy(page->records, std::back_inserter(whole.records));
        std::ranges::copy(page->receipt.last, std::back_inserter(whole.receipt.last));
      } else {
        whole.unread_groups.push_back(groups[at]);
      }
    }
    listed.result = std::move(whole);
    done(std::move(listed));
  };
  submit_all(submit, std::move(requests), std::move(join));
}

void add_lags(const Submit& submit, Reply listed, const Callback& done) {
  listed.encoded = {};
  api::ConsumerList list = listed.as<api::ConsumerList>();
  if (list.consumers.empty()) return done(std::move(listed));
  std::vector<Request> requests;
  requests.reserve(list.groups.size());
  for (const GroupId group : list.groups) {
    requests.push_back({.event = api::group_scope(group),
                        .command = api::ReadLags{list.consumers},
                        .timeout = FeedRead{}.patience});
  }
  list.lags.resize(list.consumers.size());
  auto join = [listed, list, done](std::vector<Reply>& replies) mutable {
    for (size_t at = 0; at < replies.size(); ++at) {
      const auto* part = replies[at].get<api::ConsumerList>();
      if (part == nullptr || part->lags.size() != list.lags.size()) {
        list.unread_groups.push_back(list.groups[at]);
        continue;
      }
      for (size_t one = 0; one < list.lags.size(); ++one) list.lags[one].add(part->lags[one]);
    }
    listed.result = std::move(list);
    done(std::move(listed));
  };
  submit_all(submit, std::move(requests), std::move(join));
}

}  // namespace

void list_consumers(const Submit& submit, Duration timeout, Callback done) {
  submit({.command = api::ListConsumers{}, .timeout = timeout},
         [submit, done = std::move(done)](Reply&& reply) {
           if (reply.get<api::ConsumerList>() == nullptr) return done(std::move(reply));
           add_lags(submit, std::move(reply), done);
         });
}

void read_feed(const Submit& submit, FeedRead read, Callback done) {
  Request request{.command = api::ListConsumers{}, .timeout = read.timeout};
  submit(std::move(request),
         [submit, read = std::move(read), done = std::move(done)](Reply&& reply) {
           if (reply.get<api::ConsumerList>() == nullptr) return done(std::move(reply));
           sweep(submit, read, std::move(reply), done);
         });
}

void acknowledge(const Submit& submit, const api::FeedReceipt& receipt, Duration timeout,
                 Callback done) {
  std::vector<Request> requests;
  requests.reserve(receipt.last.size());
  for (const auto& [event, record, era] : receipt.last)
    requests.push_back({event, api::Acknowledge{receipt.consumer, record, era}, {}, {}, timeout});
  // An empty page's answer comes from a log too.
  if (requests.empty())
    requests.push_back({.command = api::Acknowledge{receipt.consumer}, .timeout = timeout});
  submit_all(
      submit, std::move(requests),
      [done = as_a_repeat(std::move(done))](std::vector<Reply>& replies) {
        // An event that is archived, or that a restore has lost, has no records left to give.
        const auto failed = std::ranges::find_if(replies, [](const Reply& reply) {
          return reply.outcome != Outcome::kDone && !reply.is(api::Status::kEventArchived) &&
                 !reply.is(api::Status::kUnknownEvent);
        });
        if (failed == replies.end()) {
          replies.front().outcome = Outcome::kDone;
          replies.front().result = api::Status::kOk;
          return done(std::move(replies.front()));
        }
        if (std::ranges::count(replies, Outcome::kNotDone, &Reply::outcome) != std::ssize(replies))
          failed->outcome = Outcome::kUnknown;
        done(std::move(*failed));
      });
}

}  // namespace tessera::client
