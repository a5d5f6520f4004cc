#include "tessera/host/client/pacing.h"

#include "tessera/host/net/poll.h"

namespace tessera::client {

RequestId Pacing::submit(Request request, Callback done) {
  if (!std::holds_alternative<api::CreateEvent>(request.command))
    return below_.submit(std::move(request), std::move(done));
  Queue& queue = queues_[api::group_of(request.event)];
  if (queue.bytes < kWindowBytes) return send(queue, std::move(request), std::move(done));
  const Instant now = net::now();
  queue.waiting.push_back({std::move(request), std::move(done), now});
  watch(queue.time_left(queue.waiting.back(), now), now);
  return {};
}

void Pacing::expire(Instant now) {
  if (now < due_) return;
  due_ = kNever;
  std::vector<std::pair<Callback, GroupId>> late;
  for (auto& [group, queue] : queues_) {
    for (Waiting& one : std::exchange(queue.waiting, {})) {
      if (const Duration left = queue.time_left(one, now); left > Duration::zero()) {
        watch(left, now);
        queue.waiting.push_back(std::move(one));
      } else {
        late.emplace_back(std::move(one.done), group);
      }
    }
  }
  for (const auto& [done, group] : late) done({.cause = Cause::kTimedOut, .group = group});
}

Duration Pacing::Queue::time_left(const Waiting& one, Instant now) const {
  return one.request.timeout - std::min(one.request.timeout, now - std::max(one.since, answered));
}

RequestId Pacing::send(Queue& queue, Request request, Callback done) {
  const Bytes& manifest = std::get<api::CreateEvent>(request.command).packed_manifest;
  const uint64_t bytes = std::min(api::unpacked_size(manifest), kWindowBytes);
  queue.bytes += bytes;
  return below_.submit(std::move(request),
                       [this, &queue, bytes, done = std::move(done)](Reply&& reply) {
                         queue.bytes -= bytes;
                         if (reply.cause == Cause::kAnswered) queue.answered = net::now();
                         release(queue, /*all=*/reply.cause == Cause::kClosed);
                         done(std::move(reply));
                       });
}

void Pacing::release(Queue& queue, bool all) {
  for (; !queue.waiting.empty() && (all || queue.bytes < kWindowBytes); queue.waiting.pop_front()) {
    Waiting& next = queue.waiting.front();
    next.request.timeout = queue.time_left(next, net::now());
    send(queue, std::move(next.request), std::move(next.done));
  }
}

}  // namespace tessera::client
