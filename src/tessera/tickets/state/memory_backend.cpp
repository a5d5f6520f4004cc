#include "tessera/tickets/state/memory_backend.h"

#include <algorithm>

#include "tessera/base/check.h"
#include "tessera/base/checksum.h"
#include "tessera/base/codec.h"
#include "tessera/tickets/state/batch.h"

namespace tessera::state {
namespace {

using Files = std::map<std::string, Bytes>;

// More than one, so that transfers of several files get exercised.
constexpr size_t kExportedFiles = 3;

struct Image {
  struct Pair {
    std::string_view key;
    std::string_view value;
  };
  std::optional<Bytes> meta;
  std::vector<Pair> pairs;
};

class MemoryExport final : public Export {
 public:
  explicit MemoryExport(const Image& image) {
    Bytes whole = encode(image);
    const Checksum digest = checksum_of(whole);
    Writer(whole).put(digest);
    snapshot_.meta = image.meta.value_or(Bytes());
    for (size_t i = 0; i < kExportedFiles; ++i) {
      // A name that follows from the content never stands for another content.
      const std::string name = std::to_string(digest.value) + "-" + std::to_string(i);
      Bytes& file = files_[name];
      file.assign(whole.begin() + whole.size() * i / kExportedFiles,
                  whole.begin() + whole.size() * (i + 1) / kExportedFiles);
      snapshot_.files.push_back({name, file.size(), /*immutable=*/i > 0});
    }
  }

  [[nodiscard]] const Snapshot& snapshot() const override { return snapshot_; }

  [[nodiscard]] Bytes read(const std::string& file, uint64_t offset, uint32_t size) const override {
    const Bytes& bytes = files_.at(file);
    TESSERA_CHECK(offset + size <= bytes.size());
    return copy_of(ByteView(bytes).subspan(offset, size));
  }

 private:
  Snapshot snapshot_;
  Files files_;
};

// The listed files joined, without their checksum. Empty if they are damaged.
Bytes join_verified(Files staged, const Snapshot& snapshot) {
  Bytes whole;
  for (const SnapshotFile& file : snapshot.files) {
    if (staged[file.name].size() < file.size) return {};
    append(whole, ByteView(staged[file.name]).first(file.size));
  }
  if (whole.size() < sizeof(Checksum)) return {};
  const auto digest = decode<Checksum>(ByteView(whole).last(sizeof(Checksum)));
  whole.resize(whole.size() - sizeof(Checksum));
  return digest == checksum_of(whole) ? whole : Bytes();
}

}  // namespace

struct MemoryBackend::Contents final : View {
  std::optional<Bytes> meta;
  std::map<std::string, std::string, std::less<>> pairs;

  [[nodiscard]] std::optional<Bytes> get(const Key& key) const override {
    const auto found = pairs.find(text_of(key.bytes()));
    if (found == pairs.end()) return std::nullopt;
    return copy_of(bytes_of(found->second));
  }

  void scan(const Key& prefix, ByteView from, const Visitor& visit) const override {
    const std::string start(text_of(prefix.bytes()));
    auto pair = pairs.lower_bound(start + std::string(text_of(from)));
    for (; pair != pairs.end() && pair->first.starts_with(start); ++pair) {
      if (!visit(bytes_of(pair->first).subspan(start.size()), bytes_of(pair->second))) return;
    }
  }

  void apply(const Batch::Write& write) {
    const std::string key(write.key());
    switch (write.action) {
      case Batch::Action::kPut:
        pairs[key] = write.value();
        break;
      case Batch::Action::kErase:
        pairs.erase(key);
        break;
      case Batch::Action::kErasePrefix:
        pairs.erase(pairs.lower_bound(key), pairs.lower_bound(end_of_prefix(key)));
        break;
    }
  }
};

MemoryBackend::MemoryBackend() : contents_(std::make_shared<Contents>()) {}

std::shared_ptr<const MemoryBackend::Contents> MemoryBackend::contents() const {
  const std::lock_guard lock(mutex_);
  if (!contents_) throw Damaged("the checkpoint is damaged");
  return contents_;
}

std::shared_ptr<MemoryBackend> MemoryBackend::clone() const {
  auto copy = std::make_shared<MemoryBackend>();
  const std::lock_guard lock(mutex_);
  copy->contents_ = contents_;
  return copy;
}

void MemoryBackend::damage() {
  const std::lock_guard lock(mutex_);
  contents_ = nullptr;
}

std::optional<Bytes> MemoryBackend::meta() const { return contents()->meta; }

std::shared_ptr<const View> MemoryBackend::view() const { return contents(); }

void MemoryBackend::commit(std::span<const Batch* const> batches, ByteView meta) {
  auto next = std::make_shared<Contents>(*contents());
  next->meta = copy_of(meta);
  for (const Batch* batch : batches) {
    for (const auto* write = batch->first(); write != nullptr; write = write->next) {
      next->apply(*write);
    }
  }
  const std::lock_guard lock(mutex_);
  contents_ = std::move(next);
}

std::shared_ptr<const Export> MemoryBackend::export_newest() {
  const auto newest = contents();
  Image image{.meta = newest->meta};
  for (const auto& [key, value] : newest->pairs) image.pairs.push_back({key, value});
  return std::make_shared<MemoryExport>(image);
}

void MemoryBackend::discard_staged() {
  const std::lock_guard lock(mutex_);
  staged_.clear();
}

void MemoryBackend::stage(const std::string& file, uint64_t offset, ByteView bytes) {
  const std::lock_guard lock(mutex_);
  Bytes& staged = staged_[file];
  staged.resize(std::max<size_t>(staged.size(), offset + bytes.size()));
  std::copy(bytes.begin(), bytes.end(), staged.begin() + offset);
}

void MemoryBackend::unstage(const std::string& file) {
  const std::lock_guard lock(mutex_);
  staged_.erase(file);
}

bool MemoryBackend::install(const Snapshot& snapshot) {
  const std::lock_guard lock(mutex_);
  const Bytes whole = join_verified(std::exchange(staged_, {}), snapshot);
  const auto image = decode<Image>(whole);
  if (!image || image->meta.value_or(Bytes()) != snapshot.meta) return false;
  auto next = std::make_shared<Contents>();
  next->meta = image->meta;
  for (const auto& [key, value] : image->pairs) next->pairs.emplace(key, value);
  contents_ = std::move(next);
  return true;
}

}  // namespace tessera::state
