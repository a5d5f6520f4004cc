// What an archive in releases/ holds beside a cluster's folder and its backup.
#pragma once

#include <fstream>

#include "host/server/rig.h"
#include "tessera/base/codec.h"
#include "tessera/host/config/layout.h"
#include "tessera/tools/cluster/replicas.h"

namespace tessera::old_data {

constexpr const char* kClusterFolder = "cluster";
constexpr const char* kBackupFolder = "backup";
constexpr const char* kRecordFile = "record";

// A write and its answer, both as that release encoded them.
struct Write {
  api::EventId event = 0;
  RequestId id;
  Bytes command;
  Bytes payload;
  Stamp stamp;
  Bytes result;
};

// What a command of that release printed.
struct Read {
  std::vector<std::string> arguments;
  std::string output;
};

struct Record {
  std::vector<Write> writes;
  std::vector<Read> reads;  // After all the writes.
  // Of replica 0's mark, since an unpacked copy has another.
  uint64_t inode = 0;
  int64_t birth_ns = 0;
};

inline void unpack_release(const std::string& name, const Scratch& scratch) {
  const std::string archive = RELEASES "/" + name + ".tar.gz";
  const std::filesystem::path log = scratch / "tar.log";
  const cluster::Child tar(
      {TAR_PROGRAM, {"--extract", "--file", archive, "--directory", scratch / ""}, log});
  ASSERT_EQ(tar.wait(), 0) << config::read_text(log);
}

}  // namespace tessera::old_data
