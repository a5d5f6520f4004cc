#pragma once

#include "tessera/host/admin/client.h"

namespace tessera::admin {

// This machine will not do, but another may.
class SourceFailed : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

template <class T>
T value_of(Answered<T> answer) {
  if (!answer.value) throw SourceFailed(answer.error);
  return std::move(*answer.value);
}

// Reads the files that OpenBackup has frozen, at the pace of the path, and then closes them. It
// throws SourceFailed.
class Download {
 public:
  using TakePiece = std::function<void(uint64_t offset, ByteView bytes)>;
  static constexpr Duration kReadTimeout = 5s;

  // `name` is as in Client::Call.
  Download(Client& client, Target target, const OpenedBackup& opened, std::string name = {})
      : client_(client), target_(target), name_(std::move(name)), opened_(opened) {}
  ~Download() {
    client_.call_named<Done>({{target_, CloseBackup{opened_.id}, name_}}, Client::kDefaultTimeout);
  }
  Download(const Download&) = delete;
  Download& operator=(const Download&) = delete;

  [[nodiscard]] const Heritage& heritage() const { return opened_.heritage; }
  Snapshot read_listing();
  // In order. `file` is as in ReadBackup.
  void read(std::optional<uint32_t> file, uint64_t offset, uint64_t end, const TakePiece& take);

 private:
  // Consecutive pieces from `offset` on.
  std::vector<Answered<Bytes>> read_some(std::optional<uint32_t> file, uint64_t offset,
                                         uint64_t end);

  Client& client_;
  Target target_;
  std::string name_;
  OpenedBackup opened_;
  size_t window_ = 1;
  uint64_t piece_bytes_ = ReadBackup::kMaxBytes;
  uint64_t rounds_in_time_ = 0;
};

}  // namespace tessera::admin
