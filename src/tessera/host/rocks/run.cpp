#include "tessera/host/rocks/run.h"

#include "tessera/base/codec.h"
#include "tessera/host/rocks/status.h"
#include "tessera/tickets/state/batch.h"

namespace tessera::state {
namespace {

constexpr char kRunKeys = 2;

void scan_between(rocksdb::DB& db, const rocksdb::Snapshot* snapshot, const std::string& begin,
                  const std::string& end, const RunVisitor& visit) {
  const rocksdb::Slice bound(end);
  rocksdb::ReadOptions options;
  options.snapshot = snapshot;
  options.iterate_upper_bound = &bound;
  options.ignore_range_deletions = true;  // See view.cpp.
  const std::unique_ptr<rocksdb::Iterator> pair(db.NewIterator(options));
  for (pair->Seek(begin); pair->Valid(); pair->Next()) {
    const std::optional<Run> run = decode<Run>(bytes_in(pair->value()));
    if (!run || run->values.empty()) throw Damaged("the list of a volume's values is malformed");
    if (!visit(number_in(bytes_in(pair->key()), 1), *run)) return;
  }
  throw_if_failed(pair->status());
}

}  // namespace

uint64_t Run::offset_of(uint64_t number) const {
  uint64_t at = offset;
  for (const Value value : std::span(values).first(number - first)) at += value.stored_bytes();
  return at;
}

std::string key_of_run(uint64_t event, uint64_t last) {
  std::string key(text_of(Key::whole_event(event).add(last).bytes()));
  key[0] = kRunKeys;
  return key;
}

void scan_runs(rocksdb::DB& db, const rocksdb::Snapshot* snapshot, uint64_t event, uint64_t from,
               const RunVisitor& visit) {
  const std::string begin = key_of_run(event, from);
  scan_between(db, snapshot, begin, end_of_prefix(begin.substr(0, Key::kEventBytes)), visit);
}

void scan_all_runs(rocksdb::DB& db, const RunVisitor& visit) {
  scan_between(db, nullptr, {kRunKeys}, {kRunKeys + 1}, visit);
}

std::optional<Run> find_run(rocksdb::DB& db, const rocksdb::Snapshot* snapshot, uint64_t event,
                            uint64_t number) {
  std::optional<Run> found;
  scan_runs(db, snapshot, event, number, [&](uint64_t /*event*/, const Run& run) {
    if (run.first <= number) found = run;
    return false;
  });
  return found;
}

std::filesystem::path volume_path(const std::filesystem::path& directory, uint64_t volume) {
  return directory / std::to_string(volume).append(kVolumeSuffix);
}

Checksum checksum_of_value(uint64_t event, uint64_t number, ByteView value) {
  return checksum_of(value, std::rotl(event, 32) ^ number);
}

ByteView checked_value(uint64_t event, uint64_t number, ByteView stored) {
  const ByteView value = stored.first(stored.size() - sizeof(Checksum));
  if (decode<Checksum>(stored.last(sizeof(Checksum))) != checksum_of_value(event, number, value)) {
    throw Damaged("the checkpoint is damaged: value " + std::to_string(number) + " of event " +
                  std::to_string(event) + " has the wrong checksum");
  }
  return value;
}

}  // namespace tessera::state
