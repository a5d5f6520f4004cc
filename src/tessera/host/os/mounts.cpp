#include "tessera/host/os/mounts.h"

#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <set>
#include <string>
#include <utility>
#include <vector>

namespace tessera::os {
namespace {

namespace fs = std::filesystem;

// The folders of that file system which the process has mounted. "/" is all of it.
std::set<std::string> mounted_folders(const fs::path& process, dev_t device) {
  const std::string sought = std::to_string(major(device)) + ':' + std::to_string(minor(device));
  std::set<std::string> folders;
  std::ifstream mounts(process / "mountinfo");
  for (std::string skipped, numbers, folder; mounts >> skipped >> skipped >> numbers >> folder;
       getline(mounts, skipped)) {
    if (numbers == sought) folders.insert(folder);
  }
  return folders;
}

std::vector<std::string> command_of(const fs::path& process) {
  std::vector<std::string> words;
  std::ifstream line(process / "cmdline");
  for (std::string word; getline(line, word, '\0');) words.push_back(word);
  return words;
}

fs::path parent_of(const fs::path& process) {
  std::ifstream status(process / "status");
  std::string word;
  while (status >> word && word != "PPid:") getline(status, word);
  return status >> word ? "/proc" / fs::path(word) : fs::path();
}

bool is_shell(const fs::path& program) {
  setusershell();
  bool found = false;
  while (const char* shell = getusershell())
    found |= fs::path(shell).filename() == program.filename();
  endusershell();
  return found;
}

// This process, and the line of its parents as far as each is a shell, or has its child's command
// at the end of its own, as `docker-init` and `sudo` have.
std::set<fs::path> with_its_wrappers(fs::path process) {
  std::set<fs::path> line;
  for (;;) {
    line.insert(process);
    const std::vector<std::string> child = command_of(process);
    process = parent_of(process);
    const std::vector<std::string> parent = command_of(process);
    if (child.empty() || parent.empty()) return line;
    if (!is_shell(parent.front()) && parent.back() != child.back()) return line;
  }
}

// Empty unless that descriptor is a pipe.
std::string pipe_at(const fs::path& process, const char* descriptor) {
  std::error_code hidden;
  const std::string target = fs::read_symlink(process / "fd" / descriptor, hidden);
  return target.starts_with("pipe:") ? target : std::string();
}

bool feeds(const fs::path& writer, const fs::path& reader) {
  const std::string input = pipe_at(reader, "0");
  return !input.empty() && (input == pipe_at(writer, "1") || input == pipe_at(writer, "2"));
}

// Adds the processes that read what those write, such as `tee`.
void add_readers(std::set<fs::path>& own, const std::vector<fs::path>& processes) {
  for (size_t before = 0; std::exchange(before, own.size()) != own.size();) {
    for (const fs::path& process : processes) {
      const auto feeds_it = [&](const fs::path& writer) { return feeds(writer, process); };
      if (std::ranges::any_of(own, feeds_it)) own.insert(process);
    }
  }
}

}  // namespace

bool ends_with_this_process(const fs::path& path) {
  struct stat status {};
  // If the first process is hidden, so are others.
  if (stat(path.c_str(), &status) != 0 || !std::ifstream("/proc/1/mountinfo")) return false;
  if (mounted_folders("/proc/self", status.st_dev) != std::set<std::string>{"/"}) return false;
  std::set<fs::path> own = with_its_wrappers("/proc" / fs::read_symlink("/proc/self"));
  std::vector<fs::path> sharers;
  for (const fs::path& process : fs::directory_iterator("/proc")) {
    if (std::isdigit(process.filename().string()[0]) == 0 || own.contains(process) ||
        mounted_folders(process, status.st_dev).empty()) {
      continue;
    }
    if (!own.contains(parent_of(process))) return false;
    sharers.push_back(process);
  }
  add_readers(own, sharers);
  return std::ranges::all_of(sharers, [&](const fs::path& one) { return own.contains(one); });
}

}  // namespace tessera::os
