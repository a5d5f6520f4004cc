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

  void Update(const char* data, size_t size) override {
    XXH3_64bits_update(&state_, data, size);
    clear_vector_state();
  }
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

FileCheck check_by_xxh3(const std::filesystem::path& file, uint64_t size,
                        const std::string& checksum) {
  return
      [file, checksum, left = size, sum = std::make_shared<Generator>()](ByteView piece) mutable {
        sum->Update(text_of(piece).data(), piece.size());
        left -= piece.size();
        if (left == 0 && sum->GetChecksum() != checksum) {
          throw Damaged("the checkpoint is damaged: " + file.string() + " has the wrong checksum");
        }
      };
}

}  // namespace tessera::state
