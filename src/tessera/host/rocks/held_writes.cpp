#include "tessera/host/rocks/held_writes.h"

namespace tessera::state {
namespace {

using rocksdb::IODebugContext;
using rocksdb::IOOptions;
using rocksdb::IOStatus;

class HeldFile final : public rocksdb::FSWritableFile {
 public:
  explicit HeldFile(std::unique_ptr<FSWritableFile> file) : file_(std::move(file)) {}

  using FSWritableFile::Append;
  IOStatus Append(const rocksdb::Slice& data, const IOOptions&, IODebugContext*) override {
    held_.append(data.data(), data.size());
    return IOStatus::OK();
  }
  IOStatus Flush(const IOOptions&, IODebugContext*) override { return IOStatus::OK(); }
  IOStatus Sync(const IOOptions& options, IODebugContext* debug) override {
    const IOStatus status = file_->Append(std::exchange(held_, {}), options, debug);
    return status.ok() ? file_->Sync(options, debug) : status;
  }
  IOStatus Close(const IOOptions& options, IODebugContext* debug) override {
    return file_->Close(options, debug);
  }
  uint64_t GetFileSize(const IOOptions& options, IODebugContext* debug) override {
    return file_->GetFileSize(options, debug) + held_.size();
  }

 private:
  std::unique_ptr<FSWritableFile> file_;
  std::string held_;
};

class HoldingFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  HoldingFileSystem() : FileSystemWrapper(FileSystem::Default()) {}

  [[nodiscard]] const char* Name() const override { return "HoldingFileSystem"; }

  IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                           std::unique_ptr<rocksdb::FSWritableFile>* file,
                           IODebugContext* debug) override {
    IOStatus status = target()->NewWritableFile(path, options, file, debug);
    if (status.ok()) *file = std::make_unique<HeldFile>(std::move(*file));
    return status;
  }
};

}  // namespace

std::shared_ptr<rocksdb::FileSystem> file_system_holding_writes() {
  return std::make_shared<HoldingFileSystem>();
}

}  // namespace tessera::state
