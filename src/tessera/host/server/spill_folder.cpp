#include "tessera/host/server/spill_folder.h"

#include <sodium.h>
#include <spdlog/spdlog.h>

#include "tessera/host/rocks/files.h"

namespace tessera::server {
namespace {

// Deleting a much larger file would hold up the log's syncs.
constexpr uint64_t kSpillFileBytes = 32 * kMiB;
// A smaller state is copied in a moment, which is less trouble than keeping entries.
constexpr uint64_t kLeastStateForSpill = 64 * kMiB;

// Files come and go meanwhile.
uint64_t bytes_under(const std::filesystem::path& folder) {
  uint64_t bytes = 0;
  std::error_code error;
  for (std::filesystem::recursive_directory_iterator file(folder, error), end; file != end;
       file.increment(error)) {
    const uint64_t size = file->file_size(error);
    if (!error) bytes += size;
  }
  return bytes;
}

// How many of `size` bytes at `offset` lie in one file.
size_t within_file(uint64_t offset, size_t size) {
  return std::min(size, kSpillFileBytes - offset % kSpillFileBytes);
}

}  // namespace

SpillFolder::SpillFolder(const std::filesystem::path& state_folder, net::Mailbox& home)
    : folder_(in(state_folder)), home_(home) {
  TESSERA_CHECK(sodium_init() >= 0);  // It picks the processor's quickest code.
  worker_.post([this] { remove_all(); });
}

SpillFolder::~SpillFolder() {
  worker_.stop();
  worker_.join();
  remove_all();
}

std::filesystem::path SpillFolder::file_at(uint64_t offset) const {
  return folder_ / std::to_string(offset / kSpillFileBytes);
}

// No offset is written twice, so one stream will do.
void SpillFolder::apply_key(uint64_t offset, Bytes& bytes) const {
  constexpr size_t kStreamBlockBytes = 64;
  constexpr std::array<uint8_t, crypto_stream_chacha20_NONCEBYTES> kNonce{};
  const auto skipped = static_cast<ptrdiff_t>(offset % kStreamBlockBytes);
  bytes.insert(bytes.begin(), skipped, 0);
  crypto_stream_chacha20_xor_ic(bytes.data(), bytes.data(), bytes.size(), kNonce.data(),
                                offset / kStreamBlockBytes, key_.data());
  bytes.erase(bytes.begin(), bytes.begin() + skipped);
}

void SpillFolder::remove_all() const {
  std::error_code ignored;  // The next start tries again.
  std::filesystem::remove_all(folder_, ignored);
}

void SpillFolder::attempt(const std::function<void()>& work) {
  try {
    state::reporting_disk_errors(work);
  } catch (const state::Error& error) {
    spdlog::warn("gave up the entries that it kept for another replica: {}", error.what());
    capacity_ = 0;
    remove_all();
  }
}

// It leaves at least as much of the disk free as it takes.
void SpillFolder::survey(Index checkpoint) {
  if (std::exchange(surveyed_, checkpoint) == checkpoint) return;
  worker_.post([this] {
    attempt([this] {
      const uint64_t spilled = bytes_under(folder_);
      state_bytes_ = std::max(bytes_under(folder_.parent_path()), spilled) - spilled;
      const uint64_t room = std::filesystem::space(folder_.parent_path()).available + spilled;
      capacity_ = state_bytes_ < kLeastStateForSpill ? 0 : room / 2;
    });
  });
}

void SpillFolder::write(uint64_t offset, Bytes bytes, std::function<void()> done) {
  worker_.post([this, offset, bytes = std::move(bytes), done = std::move(done)]() mutable {
    written_ = offset + bytes.size();
    apply_key(offset, bytes);
    attempt([&] {
      std::filesystem::create_directory(folder_);
      for (ByteView rest = bytes; !rest.empty();) {
        const size_t size = within_file(offset, rest.size());
        state::write_at(file_at(offset), offset % kSpillFileBytes, rest.first(size));
        rest = rest.subspan(size);
        offset += size;
      }
    });
    home_.post(std::move(done));
  });
}

void SpillFolder::read(uint64_t offset, size_t size, std::function<void(Bytes)> done) {
  worker_.post([this, offset, size, done = std::move(done)]() mutable {
    Bytes bytes;
    attempt([&] {
      while (bytes.size() < size) {
        const uint64_t at = offset + bytes.size();
        append(bytes, state::read_at(file_at(at), at % kSpillFileBytes,
                                     within_file(at, size - bytes.size())));
      }
      apply_key(offset, bytes);
    });
    home_.post(
        [done = std::move(done), bytes = std::move(bytes)]() mutable { done(std::move(bytes)); });
  });
}

void SpillFolder::release(uint64_t offset) {
  worker_.post([this, offset] {
    attempt([&] {
      for (; released_ + kSpillFileBytes <= offset; released_ += kSpillFileBytes) {
        std::filesystem::remove(file_at(released_));
      }
    });
    if (offset >= written_) remove_all();
  });
}

}  // namespace tessera::server
