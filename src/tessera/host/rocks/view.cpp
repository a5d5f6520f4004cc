// Before RocksDB 8.5, an iterator that heeds erased ranges can skip a damaged file and report no
// error. So these ignore them. Where one may cover a key, a lookup says whether it is still there.
#include "tessera/host/rocks/view.h"

#include <rocksdb/perf_level.h>

#include <algorithm>

#include "tessera/host/rocks/run.h"
#include "tessera/host/rocks/status.h"
#include "tessera/tickets/state/batch.h"

namespace tessera::state {
namespace {

constexpr size_t kTableBytes = Key::kEventBytes + 1;

// Returns whether to go on.
using PairVisitor = std::function<bool(std::string_view key, ByteView value)>;

bool is_global(std::string_view key) { return key[0] == 0; }

// Moves forward through the keys below an end.
class Cursor {
 public:
  Cursor(rocksdb::DB& db, rocksdb::ReadOptions options) {
    options.iterate_upper_bound = &bound_;
    options.ignore_range_deletions = true;
    pair_.reset(db.NewIterator(options));
  }
  Cursor(const Cursor&) = delete;  // The iterator points into it.

  // A seek searches every sorted run, so it is spared if the key is the next one.
  void seek(std::string_view key, std::string_view end) {
    if (end == end_ && key >= passed_) {
      if (valid() && this->key() < key) next();
      if (!valid() || this->key() >= key) return void(passed_ = key);
    }
    bound_ = end_ = end;
    pair_->Seek(passed_ = key);
  }
  void next() {
    (passed_ = key()) += '\0';
    pair_->Next();
  }

  [[nodiscard]] bool valid() const {
    if (pair_->Valid()) return true;
    throw_if_failed(pair_->status());
    return false;
  }
  [[nodiscard]] std::string_view key() const { return pair_->key().ToStringView(); }
  [[nodiscard]] ByteView value() const { return bytes_in(pair_->value()); }

 private:
  std::string end_;
  rocksdb::Slice bound_;
  std::string passed_;  // It stands at the first key from here on.
  std::unique_ptr<rocksdb::Iterator> pair_;
};

class RocksView final : public View {
 public:
  RocksView(std::shared_ptr<rocksdb::DB> db, Janitor::Pin volumes,
            std::shared_ptr<FirstFailure> damage)
      : db_(std::move(db)), volumes_(std::move(volumes)), damage_(std::move(damage)) {
    options_.snapshot = db_->GetSnapshot();
  }
  ~RocksView() override { db_->ReleaseSnapshot(options_.snapshot); }

  [[nodiscard]] std::optional<Bytes> get(const Key& key) const override {
    count_nothing();
    if (is_bulk(text_of(key.bytes()))) {
      if (std::optional<Bytes> value = get_from_run(key.bytes())) return value;
    }
    rocksdb::PinnableSlice value;
    if (!find(text_of(key.bytes()), value)) return std::nullopt;
    return copy_of(bytes_in(value));
  }

  void scan(const Key& prefix, ByteView from, const Visitor& visit) const override {
    count_nothing();
    const std::string_view start = text_of(prefix.bytes());
    const std::string begin = std::string(start).append(text_of(from));
    const std::string end = end_of_prefix(start);
    Cursor cursor(*db_, options_);
    cursor.seek(begin, end);
    bool going = true;
    const auto visit_before = [&](std::string_view limit) {
      for (; going && cursor.valid() && cursor.key() < limit; going ? cursor.next() : void()) {
        rocksdb::PinnableSlice unused;
        if (!is_global(start) && !find(cursor.key(), unused)) continue;
        going = visit(bytes_of(cursor.key().substr(start.size())), cursor.value());
      }
      return going;
    };
    // The search for a live value in the volumes may be long, and the visitor may stop before them.
    if (!is_global(begin)) {
      const Key bulk = Key::of_event(number_in(bytes_of(begin), 1), kBulkTable);
      if (!visit_before(text_of(bulk.bytes()))) return;
    }
    scan_volumes(begin, end, [&](std::string_view key, ByteView value) {
      if (!visit_before(key)) return false;
      if (cursor.valid() && cursor.key() == key) cursor.next();
      return going = visit(bytes_of(key.substr(start.size())), value);
    });
    visit_before(end);
  }

  void report(const Damaged& damage) const override {
    damage_->guard([&] { throw damage; });
  }

  [[nodiscard]] std::shared_ptr<const View> in_key_order(
      std::initializer_list<TableRange> tables) const override;

  [[nodiscard]] std::unique_ptr<Cursor> new_cursor() const {
    return std::make_unique<Cursor>(*db_, options_);
  }

  [[nodiscard]] bool was_dropped(uint64_t event) const {
    std::call_once(dropped_read_, [&] {
      scan(Key::global(kDroppedTable), {}, [&](ByteView id, ByteView /*nothing*/) {
        dropped_.push_back(number_in(id));
        return true;
      });
    });
    return std::ranges::binary_search(dropped_, event);
  }

 private:
  bool find(std::string_view key, rocksdb::PinnableSlice& value) const {
    const auto status = db_->Get(options_, db_->DefaultColumnFamily(), key, &value);
    if (!status.IsNotFound()) throw_if_failed(status);
    return status.ok();
  }

  [[nodiscard]] std::optional<Bytes> get_from_run(ByteView key) const {
    const uint64_t event = number_in(key, 1);
    const uint64_t number = number_in(key, kTableBytes);
    const std::optional<Run> run = find_run(*db_, options_.snapshot, event, number);
    if (!run || run->values[number - run->first].struck()) return std::nullopt;
    DirectReader reader;
    return copy_of(
        checked_value(event, number,
                      reader.read(volume_path(db_->GetName(), run->volume), run->offset_of(number),
                                  run->values[number - run->first].stored_bytes())));
  }

  // The range lies within the global keys, or within one event.
  void scan_volumes(std::string_view begin, std::string_view end, const PairVisitor& visit) const {
    if (is_global(begin)) return;
    const uint64_t event = number_in(bytes_of(begin), 1);
    const auto key_of = [&](uint64_t number) {
      return std::string(text_of(Key::of_event(event, kBulkTable).add(number).bytes()));
    };
    std::string first = std::max(key_of(0), std::string(begin));
    if (first >= end || first > key_of(UINT64_MAX)) return;
    first.resize(kTableBytes + sizeof event);
    const uint64_t from = number_in(bytes_of(first), kTableBytes);
    DirectReader reader;
    scan_runs(*db_, options_.snapshot, event, from, [&](uint64_t /*event*/, const Run& run) {
      uint64_t number = std::max(from, run.first);
      for (; run.values[number - run.first].struck(); ++number) {
        if (number == run.last()) return key_of(number) < end;
      }
      const uint64_t offset = run.offset_of(number);
      ByteView rest = reader.read(volume_path(db_->GetName(), run.volume), offset,
                                  run.offset_of(run.last() + 1) - offset);
      for (const Run::Value value : std::span(run.values).subspan(number - run.first)) {
        const std::string key = key_of(number);
        if (key >= end) return false;
        if (!value.struck() && key >= begin &&
            !visit(key, checked_value(event, number, rest.first(value.stored_bytes())))) {
          return false;
        }
        rest = rest.subspan(value.stored_bytes());
        ++number;
      }
      return true;
    });
  }

  std::shared_ptr<rocksdb::DB> db_;
  Janitor::Pin volumes_;
  std::shared_ptr<FirstFailure> damage_;
  rocksdb::ReadOptions options_;
  mutable std::once_flag dropped_read_;
  mutable std::vector<uint64_t> dropped_;
};

// Keeps a cursor for each range of tables, and needs no lookups.
class OrderedView final : public View {
 public:
  OrderedView(const RocksView& view, std::initializer_list<TableRange> tables) : view_(view) {
    for (const TableRange range : tables) lanes_.push_back({range, view.new_cursor()});
  }

  [[nodiscard]] std::optional<Bytes> get(const Key& key) const override {
    const Cursor* const cursor = seek(key.bytes());
    if (cursor == nullptr) return view_.get(key);
    if (!cursor->valid() || cursor->key() != text_of(key.bytes())) return std::nullopt;
    return copy_of(cursor->value());
  }

  void scan(const Key& prefix, ByteView from, const Visitor& visit) const override {
    const std::string_view start = text_of(prefix.bytes());
    Cursor* const cursor =
        start.size() < kTableBytes ? nullptr : seek(Key(prefix).add(from).bytes());
    if (cursor == nullptr) return view_.scan(prefix, from, visit);
    while (cursor->valid() && cursor->key().starts_with(start) &&
           visit(bytes_of(cursor->key().substr(start.size())), cursor->value())) {
      cursor->next();
    }
  }

 private:
  struct Lane {
    TableRange tables;
    std::unique_ptr<Cursor> cursor;
  };

  // Null if the key needs the whole view.
  [[nodiscard]] Cursor* seek(ByteView key) const {
    if (is_global(text_of(key)) || key.size() < kTableBytes) return nullptr;
    const uint64_t event = number_in(key, 1);
    const Table table = key[Key::kEventBytes];
    if (table == kBulkTable || view_.was_dropped(event)) return nullptr;
    for (const auto& [tables, cursor] : lanes_) {
      if (table < tables.first || table > tables.last) continue;
      count_nothing();
      cursor->seek(text_of(key), end_of_prefix(text_of(Key::of_event(event, tables.last).bytes())));
      return cursor.get();
    }
    return nullptr;
  }

  const RocksView& view_;
  std::vector<Lane> lanes_;
};

std::shared_ptr<const View> RocksView::in_key_order(
    std::initializer_list<TableRange> tables) const {
  return std::make_shared<OrderedView>(*this, tables);
}

}  // namespace

std::shared_ptr<const View> view_of(std::shared_ptr<rocksdb::DB> db, Janitor::Pin volumes,
                                    std::shared_ptr<FirstFailure> damage) {
  return std::make_shared<RocksView>(std::move(db), std::move(volumes), std::move(damage));
}

void count_nothing() { rocksdb::SetPerfLevel(rocksdb::kDisable); }

}  // namespace tessera::state
