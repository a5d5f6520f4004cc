// The stream of a waiting list's offers. See docs/waiting-list.md.
#pragma once

#include <stop_token>

#include "tessera/host/client/client.h"

namespace tessera::client {

using OnOffer = std::function<void(const api::Offer&)>;

// Calls `on_offer` on the caller's thread for each of the event's offers after the cursor `after`,
// once and in order, and then waits for more. A cursor is an offer's `hold_number`, or 0 for the
// start. A read that is shed or times out is repeated, so the stream outlasts failovers and moves.
//
// It returns Cause::kClosed as soon as `stop` is asked for, and otherwise only a refusal, such as
// `no_waiting_list` or `cursor_too_old`. It blocks, so a callback of the client must not call it.
Reply follow_offers(Client& client, api::EventId event, uint64_t after, const OnOffer& on_offer,
                    const std::stop_token& stop = {});
// The same through any client. The callbacks of `submit` may run on any thread.
Reply follow_offers(const std::function<void(Request, Callback)>& submit, api::EventId event,
                    uint64_t after, const OnOffer& on_offer, const std::stop_token& stop = {});

}  // namespace tessera::client
