#include "tessera/host/storage/fake_disk.h"

#include <algorithm>
#include <array>

#include "tessera/base/check.h"

namespace tessera::storage {
namespace {

// The entries below a folder. '0' is the character after '/'.
template <class Map>
auto below(Map& names, const Path& folder) {
  const std::string& name = folder == "/" ? std::string() : folder.native();
  struct Range {
    decltype(names.begin()) first, last;
    [[nodiscard]] auto begin() const { return first; }
    [[nodiscard]] auto end() const { return last; }
  };
  return Range{names.lower_bound(name + '/'), names.lower_bound(name + '0')};
}

void overwrite(Bytes& file, uint64_t offset, ByteView bytes) {
  if (file.size() < offset + bytes.size()) file.resize(offset + bytes.size());
  std::copy(bytes.begin(), bytes.end(), file.begin() + offset);
}

}  // namespace

struct FakeDisk::Contents {
  struct Write {
    uint64_t offset = 0;
    Bytes bytes;
  };

  Bytes visible;
  Bytes durable;
  Birth birth;
  std::vector<Write> unsynced;
};

class FakeDisk::FakeFile final : public File {
 public:
  FakeFile(FakeDisk& disk, std::shared_ptr<Contents> contents)
      : disk_(disk), contents_(std::move(contents)) {}

  size_t read(uint64_t offset, std::span<uint8_t> into) override {
    check_aligned(offset, into);
    if (offset >= size()) return 0;
    const size_t count = std::min(into.size(), size() - offset);
    std::copy_n(contents_->visible.begin() + offset, count, into.begin());
    return count;
  }

  void write(uint64_t offset, ByteView bytes) override {
    check_aligned(offset, bytes);
    disk_.count_operation();
    if (disk_.is_full()) throw DiskError("the fake disk is full");
    overwrite(contents_->visible, offset, bytes);
    contents_->unsynced.push_back({offset, copy_of(bytes)});
  }

  void sync() override {
    disk_.count_operation();
    for (const auto& write : contents_->unsynced) {
      overwrite(contents_->durable, write.offset, write.bytes);
    }
    contents_->unsynced.clear();
  }

  uint64_t size() override { return contents_->visible.size(); }
  void reserve() override {}
  Birth birth() override { return contents_->birth; }

 private:
  void check_aligned(uint64_t offset, ByteView bytes) const {
    const auto address = reinterpret_cast<uintptr_t>(bytes.data());
    TESSERA_CHECK((offset | bytes.size() | address) % disk_.block_bytes_ == 0);
  }

  FakeDisk& disk_;
  std::shared_ptr<Contents> contents_;
};

class FakeDisk::FakeLock final : public Lock {
 public:
  FakeLock(FakeDisk& disk, std::string folder) : disk_(disk), folder_(std::move(folder)) {}
  ~FakeLock() override { disk_.locked_.erase(folder_); }

 private:
  FakeDisk& disk_;
  std::string folder_;
};

FakeDisk::FakeDisk(uint64_t seed, size_t block_bytes) : block_bytes_(block_bytes), random_(seed) {}

void FakeDisk::power_cut() {
  settle_changes(random_() % (unsynced_changes_.size() + 1));
  unsynced_changes_.clear();
  names_ = durable_names_;
  for (const auto& [name, contents] : names_) {
    if (contents && !contents->unsynced.empty()) cut_writes(*contents);
  }
  operations_left_.reset();
}

void FakeDisk::cut_writes(Contents& contents) {
  enum Fate : uint8_t { kKept, kLost, kGarbled, kTorn };
  for (Contents::Write& write : contents.unsynced) {
    const Fate whole = std::array{kKept, kLost, kTorn}[random_() % 3];
    for (size_t at = 0; at < write.bytes.size(); at += block_bytes_) {
      const auto block = std::span(write.bytes).subspan(at, block_bytes_);
      const Fate fate =
          whole == kTorn ? std::array{kKept, kKept, kLost, kGarbled}[random_() % 4] : whole;
      if (fate == kGarbled) std::fill(block.begin() + random_() % block.size(), block.end(), 0xa5);
      if (fate != kLost) overwrite(contents.durable, write.offset + at, block);
    }
  }
  contents.unsynced.clear();
  contents.visible = contents.durable;
}

void FakeDisk::repair() {
  operations_left_.reset();
  full_ = false;
  capacity_.reset();
}

bool FakeDisk::is_full() const {
  return full_ || (capacity_ && bytes_under(capacity_->first) > capacity_->second);
}

void FakeDisk::flip_bit(const Path& file, uint64_t bit) {
  Contents& contents = *contents_of(file);
  TESSERA_CHECK(bit / 8 < contents.visible.size());
  for (Bytes* bytes : {&contents.visible, &contents.durable}) {
    if (bit / 8 < bytes->size()) (*bytes)[bit / 8] ^= 1U << bit % 8;
  }
}

bool FakeDisk::flip_random_bit(const Path& folder) {
  const uint64_t bits = bytes_under(folder) * 8;
  if (bits == 0) return false;
  uint64_t bit = random_() % bits;
  for (const auto& [name, contents] : below(names_, folder)) {
    const uint64_t file_bits = contents ? contents->visible.size() * 8 : 0;
    if (bit < file_bits) {
      flip_bit(name, bit);
      break;
    }
    bit -= file_bits;
  }
  return true;
}

FakeDisk::Image FakeDisk::copy(const Path& folder) const {
  Image image;
  for (const auto& [name, contents] : below(names_, folder)) {
    image[Path(name).lexically_relative(folder)] =
        contents ? std::optional(contents->visible) : std::nullopt;
  }
  return image;
}

void FakeDisk::restore(const Path& folder, const Image& image) {
  settle_changes(unsynced_changes_.size());
  apply({Change::Kind::kRemove, folder}, names_);
  for (Path path = folder; path != "/"; path = path.parent_path()) names_[path] = nullptr;
  for (const auto& [name, bytes] : image) {
    names_[folder / name] =
        bytes ? std::make_shared<Contents>(Contents{*bytes, *bytes, next_birth()}) : nullptr;
  }
  durable_names_ = names_;
}

uint64_t FakeDisk::bytes_under(const Path& folder) const {
  uint64_t bytes = 0;
  for (const auto& [name, contents] : below(names_, folder)) {
    if (contents) bytes += contents->visible.size();
  }
  return bytes;
}

std::unique_ptr<File> FakeDisk::open(const Path& file) {
  return std::make_unique<FakeFile>(*this, contents_of(file));
}

std::unique_ptr<File> FakeDisk::create(const Path& file) {
  TESSERA_CHECK(!exists(file) && exists(file.parent_path()));
  change_names(
      {Change::Kind::kAdd, file, {}, std::make_shared<Contents>(Contents{.birth = next_birth()})});
  return open(file);
}

std::unique_ptr<Lock> FakeDisk::lock(const Path& path) {
  if (!locked_.insert(path).second) return nullptr;
  return std::make_unique<FakeLock>(*this, path);
}

bool FakeDisk::exists(const Path& path) { return names_.contains(path.native()) || path == "/"; }

std::optional<os::FileStamp> FakeDisk::stamp(const Path& file) {
  return exists(file) ? std::optional(os::FileStamp{}) : std::nullopt;
}

void FakeDisk::link(const Path& file, const Path& name) {
  change_names({Change::Kind::kAdd, name, {}, contents_of(file)});
}

size_t FakeDisk::count_links(const Path& file) {
  return std::ranges::count(names_, contents_of(file), &Names::value_type::second);
}

std::vector<std::string> FakeDisk::list(const Path& folder) {
  if (!exists(folder)) throw DiskError("no such folder: " + folder.string());
  std::vector<std::string> names;
  for (const auto& [name, contents] : below(names_, folder)) {
    const size_t slash = name.rfind('/');
    if (slash <= folder.native().size()) names.push_back(name.substr(slash + 1));
  }
  return names;
}

void FakeDisk::make_folder(const Path& folder) {
  TESSERA_CHECK(exists(folder.parent_path()));
  if (!exists(folder)) change_names({Change::Kind::kAdd, folder});
}

void FakeDisk::rename(const Path& from, const Path& to) {
  TESSERA_CHECK(exists(from) && exists(to.parent_path()));
  change_names({Change::Kind::kRename, from, to});
}

void FakeDisk::remove(const Path& path) {
  if (exists(path)) change_names({Change::Kind::kRemove, path});
}

// As in a journalling file system, changes of names become durable in the order they were made.
void FakeDisk::sync_folder(const Path& folder) {
  count_operation();
  const auto last = std::find_if(
      unsynced_changes_.rbegin(), unsynced_changes_.rend(),
      [&](auto& c) { return c.path.parent_path() == folder || c.to.parent_path() == folder; });
  settle_changes(unsynced_changes_.rend() - last);
}

void FakeDisk::apply(const Change& change, Names& names) {
  if (change.kind == Change::Kind::kAdd) {
    names[change.path] = change.contents;
    return;
  }
  const auto inner = below(names, change.path);
  Names taken(inner.begin(), inner.end());
  names.erase(inner.begin(), inner.end());
  taken.insert(names.extract(change.path));
  if (change.kind == Change::Kind::kRemove) return;
  for (const auto& [name, contents] : taken) {
    names[change.to.native() + name.substr(change.path.native().size())] = contents;
  }
}

void FakeDisk::count_operation() {
  if (!operations_left_) return;
  if (*operations_left_ == 0) throw DiskError("the fake disk has failed");
  --*operations_left_;
}

void FakeDisk::change_names(Change change) {
  count_operation();
  apply(change, names_);
  unsynced_changes_.push_back(std::move(change));
}

void FakeDisk::settle_changes(size_t count) {
  for (const Change& change : std::span(unsynced_changes_).first(count)) {
    apply(change, durable_names_);
  }
  unsynced_changes_.erase(unsynced_changes_.begin(), unsynced_changes_.begin() + count);
}

const std::shared_ptr<FakeDisk::Contents>& FakeDisk::contents_of(const Path& file) const {
  const auto found = names_.find(file.native());
  if (found == names_.end() || !found->second) throw DiskError("no such file: " + file.string());
  return found->second;
}

}  // namespace tessera::storage
