#include "tessera/host/rocks/checksums.h"

#define XXH_STATIC_LINKING_ONLY
#include "tessera/base/xxh3.h"

namespace tessera::state {
namespace {

// Stored beside each checksum.
constexpr const char* kName = "XXH3";

class Generator final : public rocksdb::FileChecksumGenerator {
 public:
  Generator() { XXH3_64bits_reset(&state_); }

  void Update(const char* data, size_t size) override { XXH3_64bits_update(&state_, data, size); }
  void Finalize() override {}
  [[nodiscard]] std::string GetChecksum() const override {
    return std::to_string(XXH3_64bits_digest(&state_));
  }
  [[nodiscard]] const char* Name() const override { return kName; }

 private:
  XXH3_state_t state_{};
};

class Factory final : public rocksdb::FileChecksumGenFactory {
 public:
  std::unique_ptr<rocksdb::FileChecksumGenerator> CreateFileChecksumGenerator(
      const rocksdb::FileChecksumGenContext& /*context*/) override {
    return std::make_unique<Generator>();
  }
  [[nodiscard]] const char* Name() const override { return kName; }
};

}  // namespace

std::shared_ptr<rocksdb::FileChecksumGenFactory> xxh3_file_checksums() {
  return std::make_shared<Factory>();
}

std::string xxh3_of_file(const std::filesystem::path& file, DirectReader* direct) {
  const uint64_t size = size_of(file);
  Bytes buffer(direct != nullptr ? 0 : std::min(size, kReadPieceBytes));
  Generator sum;
  for (uint64_t at = 0; at < size; at += kReadPieceBytes) {
    const size_t bytes = std::min(size - at, kReadPieceBytes);
    if (direct == nullptr) read_into(file, at, {buffer.data(), bytes});
    sum.Update(text_of(direct != nullptr ? direct->read(file, at, bytes) : buffer).data(), bytes);
  }
  return sum.GetChecksum();
}

}  // namespace tessera::state
