#include "tessera/frontends/gateway/public_maps.h"

#include <fmt/core.h>
#include <zlib.h>

#include "tessera/base/digest.h"
#include "tessera/frontends/gateway/seat_maps.h"
#include "tessera/host/os/clock.h"

namespace tessera::gateway {
namespace {

// With a cache's second, a viewer's map is under 2 s old.
constexpr Duration kEditionLife = 500ms;
// A viewer that comes back within 8 s gets only the changes.
constexpr size_t kVersionsKept = 16;

// Its name is a hash of the states, so it means the same at every gateway, and after a restore.
struct Version {
  std::string name;
  api::SeatMap map;
};

std::string gzip(std::string_view text) {
  constexpr int kGzipWindow = 16 + MAX_WBITS;
  z_stream stream{};
  // A map is runs of letters, and looking only for runs is quickest.
  TESSERA_CHECK(deflateInit2(&stream, 1, Z_DEFLATED, kGzipWindow, 8, Z_RLE) == Z_OK);
  std::string packed(deflateBound(&stream, text.size()), 0);
  stream.next_in = const_cast<uint8_t*>(bytes_of(text).data());
  stream.avail_in = text.size();
  stream.next_out = reinterpret_cast<uint8_t*>(packed.data());
  stream.avail_out = packed.size();
  TESSERA_CHECK(deflate(&stream, Z_FINISH) == Z_STREAM_END);
  packed.resize(stream.total_out);
  packed.shrink_to_fit();
  deflateEnd(&stream);
  return packed;
}

// The answers that one read gives. Any thread may use it.
class Edition {
 public:
  Edition(api::EventId event, const api::SeatMap& map, UnixMs time, const Edition* previous)
      : event_(event), time_(time) {
    const std::string name =
        fmt::format("{:016x}{:x}", digest_of(map.states).words[0], map.seat_count);
    versions_.push_back(std::make_shared<const Version>(Version{name, map}));
    if (previous == nullptr) return;
    for (const auto& older : previous->versions_) {
      if (older->name != name && versions_.size() < kVersionsKept) versions_.push_back(older);
    }
  }

  http::Response answer_after(std::string_view known) const {
    size_t place = 0;
    while (place < versions_.size() && versions_[place]->name != known) ++place;
    Body& body = bodies_[place];
    std::call_once(body.written, [&] {
      body.bytes = write(place < versions_.size() ? versions_[place]->map : api::SeatMap{});
    });
    return {200,
            "application/json",
            body.bytes,
            {{"Content-Encoding", "gzip"},
             {"Cache-Control", "public, max-age=0, s-maxage=1"},
             // nginx counts whole seconds, and so would keep it for up to two.
             {"X-Accel-Expires", fmt::format("@{}", os::wall_clock() / 1000)},
             {"Access-Control-Allow-Origin", "*"},
             {"X-Content-Type-Options", "nosniff"}}};
  }

 private:
  struct Body {
    std::once_flag written;
    std::string bytes;
  };

  std::string write(const api::SeatMap& known) const {
    const auto& [name, map] = *versions_.front();
    std::string states(map.seat_count, '.');
    for (api::SeatNumber seat = 0; seat < map.seat_count; ++seat) {
      const api::SeatState state = api::state_of(map, seat);
      if (seat >= known.seat_count || state != api::state_of(known, seat))
        states[seat] = "fhsb"[static_cast<size_t>(state)];
    }
    return gzip(json::to_text({{"event", json::event_text(event_)},
                               {"version", name},
                               {"revision", map.revision},
                               {"time", json::time_text(time_)},
                               {"states", states}}));
  }

  const api::EventId event_;
  const UnixMs time_;
  std::vector<std::shared_ptr<const Version>> versions_;  // Newest first.
  // For a viewer with each of those, and then for one with none.
  mutable std::array<Body, kVersionsKept + 1> bodies_;
};

std::string_view known_version(const Call& call) {
  json::Fields query = call.query_fields();
  const std::string_view version = query.text_or("after", "");
  query.finish();
  return version;
}

}  // namespace

// One public event.
class PublicMaps::Showcase : public std::enable_shared_from_this<Showcase> {
 public:
  void serve(const SharedCall& call) {
    const Instant now = os::now();
    std::unique_lock lock(mutex_);
    if (now < fresh_until_) {
      const auto edition = edition_;
      lock.unlock();
      return call->exchange->respond(edition->answer_after(known_version(*call)));
    }
    waiting_.push_back(call);
    if (waiting_.size() > 1) return;
    lock.unlock();
    call->services.seat_maps.read(
        *call, [self = shared_from_this(), call, now](const client::Reply& reply) {
          self->on_read(call->event->id, reply, now);
        });
  }

 private:
  void on_read(api::EventId event, const client::Reply& reply, Instant asked) {
    const std::lock_guard lock(mutex_);
    const auto* map = reply.get<api::SeatMap>();
    if (map != nullptr) {
      edition_ = std::make_shared<const Edition>(event, *map, reply.stamp.time, edition_.get());
      fresh_until_ = asked + kEditionLife;
    }
    const auto failure = map != nullptr ? nullptr : std::make_shared<const client::Reply>(reply);
    for (SharedCall& waiter : std::exchange(waiting_, {})) {
      http::Loop& loop = waiter->services.loop;
      loop.post([call = std::move(waiter), edition = edition_, failure] {
        if (failure) {
          client::Reply told = *failure;
          told.detail.clear();  // It may name the cluster's hosts.
          return answer(call, std::move(told));
        }
        call->exchange->respond(edition->answer_after(known_version(*call)));
      });
    }
  }

  std::mutex mutex_;
  std::shared_ptr<const Edition> edition_;
  Instant fresh_until_;
  std::vector<SharedCall> waiting_;  // Bounded by the crowd's room.
};

void PublicMaps::publish(const std::vector<api::EventId>& events) {
  const std::lock_guard lock(mutex_);
  auto before = std::exchange(showcases_, {});
  for (const api::EventId event : events)
    showcases_[event] = before.contains(event) ? before[event] : std::make_shared<Showcase>();
}

void PublicMaps::serve(const SharedCall& call) {
  std::unique_lock lock(mutex_);
  const auto found = showcases_.find(json::parse_event(call->reference).value_or(api::kCatalogue));
  const auto showcase = found == showcases_.end() ? nullptr : found->second;
  lock.unlock();
  // A stranger learns nothing of other events, not even that they exist.
  if (!showcase) {
    return call->exchange->respond(
        to_response(problem_of(api::Status::kUnknownEvent, "no public event has this ID")));
  }
  // A call outlasts its connection, and strangers can open any number of those.
  http::Claim claim(&call->services.rooms.crowd);
  if (!claim.grow_to(http::kCallBytes))
    return call->exchange->respond(to_response(problem_of(http::Fault::kNoRoom)));
  const SharedCall counted(
      std::make_shared<std::pair<SharedCall, http::Claim>>(call, std::move(claim)), call.get());
  attempt(
      call, false, [&] { known_version(*call); },
      [&] { with_event(counted, [showcase, counted] { showcase->serve(counted); }); });
}

void serve_public_map(const SharedCall& call) { call->services.public_maps.serve(call); }

}  // namespace tessera::gateway
