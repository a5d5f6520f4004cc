#include "tessera/replication/replica/eraser.h"

#include "replication/protocol/bench_top.h"

namespace tessera {
namespace {

class ErasingMachine final : public Machine, private Service {
 public:
  bool erases = true;  // Whether its service has always just erased something, or never does.

  void submit(std::unique_ptr<Job> job) override {
    job->run(*this);
    job->finish();
  }
  void checkpoint(Bytes /*meta*/, std::function<void()> /*durable*/) override {}

 private:
  void begin_entry(const EntryStart& /*entry*/) override {}
  void write(const Request& /*request*/, Stamp /*stamp*/, AnswerSink& /*sink*/) override {}
  void read(const Request& /*request*/, Stamp /*stamp*/, AnswerSink& /*sink*/) override {}
  Checksum sample_state() override { return {}; }
  bool take_erasures() override { return erases; }
};

// Its segments still hold a long tail that has been truncated.
struct TruncatedLog final : Log {
  WriteId append(RecordKind /*kind*/, Index /*index*/, std::span<const ByteView> /*parts*/,
                 SharedBytes /*tail*/) override {
    return 1;
  }
  void trim(Index /*through*/) override {}
  Index wipe() override { return highest; }
  void forget_after(Index last) override { highest = std::min(highest, last); }
  [[nodiscard]] LogUsage usage() const override { return {}; }

  Index highest{100'000};
};

using Eraser = BenchTop;

TEST_F(Eraser, DoesNotWaitForASlowSaleToPassATruncatedTail) {
  ErasingMachine machine;
  TruncatedLog disk;
  replica::Eraser eraser(context, log, disk, machine);
  bool waited = false;
  for (int turn = 0; turn < 6; ++turn) {
    const Index checkpoint = log.last();
    log.load(log.hold(wire::Entry{}, checkpoint + 1, false));
    context.now += 5s;
    eraser.poll(checkpoint);
    waited |= eraser.awaits_trim();
  }
  EXPECT_TRUE(waited);
  EXPECT_FALSE(eraser.awaits_trim());
  EXPECT_LT(disk.highest, log.last());
}

TEST_F(Eraser, WipesRequestsThatWereTruncatedAndSoNeverApplied) {
  ErasingMachine machine;
  machine.erases = false;
  TruncatedLog disk;
  replica::Eraser eraser(context, log, disk, machine);
  const auto replace_the_entry = [&](wire::Entry entry) {
    log.load(log.hold(std::move(entry), Index{1}, false));
    for (int turn = 0; turn < 2; ++turn) {
      context.now += 5s;
      eraser.poll({});
    }
  };
  replace_the_entry({Term{1}});
  replace_the_entry({Term{2}, 0, 1, {make_body(1).ref}});
  EXPECT_FALSE(eraser.awaits_trim());
  replace_the_entry({Term{3}});
  EXPECT_TRUE(eraser.awaits_trim());
}

}  // namespace
}  // namespace tessera
