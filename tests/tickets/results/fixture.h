#pragma once

#include <gtest/gtest.h>

#include <map>

#include "tessera/base/codec.h"
#include "tessera/tickets/results/results.h"
#include "tessera/tickets/state/memory_backend.h"
#include "tickets/state/helpers.h"

namespace tessera::results {

inline const Bytes kReused{0xee};

// Results over a service whose every execution gives a new result.
class ResultsTest : public testing::Test {
 protected:
  ResultsTest() { restart(); }

  void restart() {
    job_ = nullptr;
    store_ = std::make_unique<state::Store>(backend_);
    store_->daybook().load();
    recorder_ = std::make_unique<Recorder>(*store_, kReused, bytes_of("secret"), limits_);
    events_.clear();
    // These are loaded as a start loads them, and the others when they are first used.
    for (Results& loaded : Results::load(*recorder_, std::array<uint64_t, 2>{0, 1})) {
      const uint64_t event = loaded.event();
      events_.emplace(event, std::move(loaded));
    }
  }
  Results& results_of(uint64_t event) {
    const auto [found, added] = events_.try_emplace(event, *recorder_, event);
    if (added) found->second.reload();
    return found->second;
  }

  void finish_checkpoint() {
    if (job_) std::exchange(job_, nullptr)();
  }
  void start_checkpoint() {
    finish_checkpoint();
    job_ = store_->freeze({}, recorder_->freeze());
    sweep_due_ = true;
  }
  // As a move does. Returns how many pairs that took.
  size_t copy_event(uint64_t from, uint64_t to) {
    const auto view = store_->view();
    Trail trail = results_of(from).start_trail(view);
    size_t pairs = 0;
    view->scan(state::Key::whole_event(from), {}, [&](ByteView suffix, ByteView value) {
      if (suffix.front() >= state::kFirstLocalTable) return size_t{0};
      store_->put(state::Key::whole_event(to).add(suffix), value);
      results_of(to).note_copied(suffix, value);
      return ++pairs;
    });
    for (const Streak& streak : trail.take(UINT32_MAX)) results_of(to).adopt(streak);
    return pairs;
  }
  size_t rows_in(uint64_t event, state::Table table) {
    size_t rows = 0;
    store_->view()->scan(state::Key::of_event(event, table), {}, [&](auto...) { return ++rows; });
    return rows;
  }
  // Leaves no result in memory.
  void age() {
    start_checkpoint();
    start_checkpoint();
    finish_checkpoint();
  }

  Answer send(uint64_t event, uint64_t client, uint64_t counter, std::string_view command = "c",
              uint64_t payload = 0) {
    return send(event, {{7, client}, counter}, command, payload);
  }
  Answer send(uint64_t event, const RequestId& id, std::string_view command = "c",
              uint64_t payload = 0) {
    stamp_ = {stamp_.position + 1, stamp_.time + 1};
    recorder_->set_format(format_);
    recorder_->begin_entry(stamp_.time);
    if (std::exchange(sweep_due_, false)) {
      for (auto& [any, results] : events_) results.sweep();
    }
    const Request request{.scope = event,
                          .id = id,
                          .command = bytes_of(command),
                          .payload_size = payload == 0 ? 0U : 1U,
                          .payload_digest = {{payload}},
                          .payload_checksum = {payload},
                          .format = format_,
                          .new_id = new_id_};
    Results& results = results_of(event);
    Claim claim;
    // Every other request takes the way of a batch, so that tests cover both.
    const bool foreseen = stamp_.position % 2 == 0;
    if (foreseen) {
      results.foresee(request, claim);
      recorder_->finish_foreseeing();
      results.foresee_client(claim);
    }
    if ((foreseen && results.confirm(claim)) || results.claim(request, stamp_, sink_, claim)) {
      const Bytes result = encode(++runs_);
      results.keep(claim, stamp_, result);
      sink_.answer(stamp_, result);
    }
    return sink_.get();
  }

  std::shared_ptr<state::Backend> backend_ = std::make_shared<state::MemoryBackend>();
  ClientLimits limits_{.shelf_bytes = 0};
  uint8_t format_ = kLogFormat;
  bool new_id_ = false;
  std::unique_ptr<state::Store> store_;
  std::unique_ptr<Recorder> recorder_;
  std::map<uint64_t, Results> events_;
  bool sweep_due_ = false;
  state::CheckpointJob job_;
  state::LastAnswer sink_;
  Stamp stamp_{position_of(Index{1'000'000}, 0), 1'800'000'000'000};
  uint64_t runs_ = 0;
};

inline bool same(const Answer& a, const Answer& b) {
  return a.stamp == b.stamp && a.result == b.result;
}

}  // namespace tessera::results
