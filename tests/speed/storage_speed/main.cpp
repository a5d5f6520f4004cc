// Measures a disk under the log's write patterns. See docs/storage.md.
#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <iostream>
#include <random>

#include "tessera/base/check.h"
#include "tessera/host/storage/data_directory.h"
#include "tessera/host/storage/real_disk.h"
#include "tessera/host/storage/threaded_log.h"

namespace tessera::storage {
namespace {

using Clock = std::chrono::steady_clock;
using Micros = std::chrono::duration<double, std::micro>;

constexpr uint64_t kLogBytes = 512 * kMiB;
constexpr auto kRunTime = 3s;

void report(const std::string& name, std::vector<double> waits_us, size_t bytes_each,
            Micros elapsed) {
  std::sort(waits_us.begin(), waits_us.end());
  fmt::print("{:<40} {:5.0f} MB/s  p50 {:6.0f} us  p99 {:6.0f} us\n", name,
             waits_us.size() * bytes_each / elapsed.count(), waits_us[waits_us.size() / 2],
             waits_us[waits_us.size() * 99 / 100]);
}

// Durable writes back to back into a file laid out beforehand, from `writers` threads.
void measure_raw(const Path& file, size_t write_bytes, int sync_flag, size_t writers) {
  const int fd = open(file.c_str(), O_CREAT | O_WRONLY | O_DIRECT | sync_flag, 0600);
  TESSERA_CHECK(fd >= 0);
  const AlignedBuffer buffer(4 * kMiB, 4 * kKiB);
  std::fill_n(buffer.span().begin(), buffer.size(), 1);
  const auto write = [&](uint64_t at, ssize_t size) {
    TESSERA_CHECK(pwrite(fd, buffer.span().data(), size, at % kLogBytes) == size);
    TESSERA_CHECK(sync_flag != 0 || fdatasync(fd) == 0);
  };
  for (uint64_t at = lseek(fd, 0, SEEK_END); at < kLogBytes; at += buffer.size()) {
    write(at, buffer.size());
  }
  std::atomic<uint64_t> offset = 0;
  std::mutex mutex;
  std::vector<double> waits_us;
  const auto start = Clock::now();
  std::vector<std::jthread> threads(writers);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (auto now = Clock::now(); now < start + kRunTime; now = Clock::now()) {
        write(offset.fetch_add(write_bytes), write_bytes);
        const std::lock_guard lock(mutex);
        waits_us.push_back(Micros(Clock::now() - now).count());
      }
    });
  }
  threads.clear();
  close(fd);
  report(fmt::format("raw {} KiB, {}, {} in flight", write_bytes / kKiB,
                     sync_flag == 0 ? "fdatasync" : "O_DSYNC", writers),
         waits_us, write_bytes, Clock::now() - start);
}

// Appends on a schedule, and times each record from when it was due until it is reported.
void measure_log(const Path& folder, size_t record_bytes, size_t records_per_s) {
  RealDisk disk;
  std::random_device random;
  DataDirectory directory(disk,
                          {folder / "data", folder / "marks", {}, kLogBytes, std::ref(random)});
  const OpenedLog opened = directory.open_log([](auto...) { return true; });
  const Bytes record(record_bytes, 1);
  const size_t count = records_per_s * kRunTime.count();
  std::vector<double> waits_us;
  waits_us.reserve(count);
  const auto start = Clock::now();
  const auto due = [&](size_t i) { return start + Micros(1e6 * i / records_per_s); };
  const auto synced = [&](WriteId write, Duration /*mark_wait*/) {
    const auto now = Clock::now();
    while (waits_us.size() < write) waits_us.push_back(Micros(now - due(waits_us.size())).count());
  };
  Micros appending{};
  {
    ThreadedLog log(opened.parts, {synced, [](const std::string& error) {
                                     std::cerr << error << '\n';
                                     std::_Exit(1);
                                   }});
    const size_t kept = kLogBytes / 4 / record_bytes;
    for (size_t i = 0; i < count;) {
      std::this_thread::sleep_until(due(i));
      while (log.usage().unsynced_bytes > 32 * kMiB) std::this_thread::sleep_for(100us);
      const auto now = Clock::now();
      for (size_t turn = 0; turn < 64 && i < count && due(i) <= now; ++turn) {
        log.append(RecordKind::kEntry, Index{++i}, std::array{ByteView(record)});
      }
      if (i > kept) log.trim(Index{i - kept});
      log.flush();
      appending += Clock::now() - now;
    }
    while (log.usage().unsynced_bytes > 0) std::this_thread::sleep_for(1ms);
  }
  report(fmt::format("log {} B x {}/s, append {:.1f} us", record_bytes, records_per_s,
                     appending.count() / count),
         waits_us, record_bytes, Clock::now() - start);
  disk.remove(folder / "data");
  disk.remove(folder / "marks");
}

}  // namespace
}  // namespace tessera::storage

int main(int argc, char** argv) {
  using namespace tessera;
  using namespace tessera::storage;
  if (argc != 2 || !std::filesystem::create_directory(argv[1])) {
    std::cerr << "usage: storage_speed NEW_FOLDER\n";
    return 2;
  }
  const Path folder = argv[1];
  for (const size_t write_bytes : {4 * kKiB, 256 * kKiB, 4 * kMiB}) {
    measure_raw(folder / "raw", write_bytes, 0, 1);
    measure_raw(folder / "raw", write_bytes, O_DSYNC, 1);
    measure_raw(folder / "raw", write_bytes, 0, 2);
  }
  for (const size_t records_per_s : {200, 1000}) measure_log(folder, 1000, records_per_s);
  for (const size_t records_per_s : {10'000, 50'000, 100'000, 300'000}) {
    measure_log(folder, 10'000, records_per_s);
  }
  std::filesystem::remove_all(folder);
}
