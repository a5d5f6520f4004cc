#include "tessera/host/client/pacing.h"

#include "tessera/host/net/poll.h"

namespace tessera::client {

RequestId Pacing::submit(Request request, Callback done) {
  if (!std::holds_alternative<api::CreateEvent>(request.command))
    return below_.submit(std::move(request), std::move(done));
  Queue& queue = queues_[api::group_of(request.event)];
  if (queue.bytes < kWindowBytes) return send(queue, std::move(request), std::move(done));
  queue.waiting.push_back({std::move(request), std::move(done), net::now()});
  return {};
}

RequestId Pacing::send(Queue& queue, Request request, Callback done) {
  const Bytes& manifest = std::get<api::CreateEvent>(request.command).packed_manifest;
  const uint64_t bytes = std::min(api::unpacked_size(manifest), kWindowBytes);
  queue.bytes += bytes;
  return below_.submit(
      std::move(request), [this, &queue, bytes, done = std::move(done)](Reply&& reply) {
        queue.bytes -= bytes;
        if (reply.cause == Cause::kAnswered) queue.answered = net::now();
        // Behind a silent group they would otherwise time out one after another.
        release(queue, /*all=*/reply.cause == Cause::kTimedOut || reply.cause == Cause::kClosed);
        done(std::move(reply));
      });
}

void Pacing::release(Queue& queue, bool all) {
  for (; !queue.waiting.empty() && (all || queue.bytes < kWindowBytes); queue.waiting.pop_front()) {
    auto& [request, done, since] = queue.waiting.front();
    // Of its wait, only the group's silence counts.
    request.timeout -= std::min(request.timeout, net::now() - std::max(since, queue.answered));
    send(queue, std::move(request), std::move(done));
  }
}

}  // namespace tessera::client
