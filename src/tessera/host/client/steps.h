// The operations that write to both the catalogue and an event's own group.
#pragma once

#include "tessera/host/client/submitter.h"

namespace tessera::client::steps {

// An operation that lives while one of its calls is open.
template <class Self>
class Sequence : public std::enable_shared_from_this<Self> {
 protected:
  using Next = void (Self::*)(Reply&&);

  Callback calling(Next next) {
    return [self = this->shared_from_this(), next](Reply&& reply) {
      reply.encoded = {};
      ((*self).*next)(std::move(reply));
    };
  }
};

// A whole creation. The reservation must have this client's count of the groups.
void name_and_create(Submitter& client, PackedEvent event, Callback done);
// Its two writes: the reservation, and the seats.
void create(Submitter& client, PackedEvent packed, Callback done);
// The first step of that, under this ID.
void reserve(Submitter& client, const PackedEvent& event, std::optional<RequestId> id,
             Callback done);
void amend(Submitter& client, Amendment amendment, Callback done);
void archive(Submitter& client, api::EventId event, api::Archive archive, Duration timeout,
             Callback done);

}  // namespace tessera::client::steps
