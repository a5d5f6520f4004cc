// Small files that an operator keeps. Every function throws Error.
#pragma once

#include <filesystem>
#include <optional>
#include <span>
#include <string>

namespace tessera::config {

// Some editors put it at the start of a file.
constexpr const char* kByteOrderMark = "\xef\xbb\xbf";

std::string read_text(const std::filesystem::path& file);
// These two fail if the file is open to all users.
void check_is_private(const std::filesystem::path& file);
std::string read_secret_text(const std::filesystem::path& file);
// This and the next are durable on return.
void create_text(const std::filesystem::path& file, std::string_view text, mode_t mode);
// Keeps the mode, the owner, the ACL and the links of a file that is there. It is atomic, unless
// the file has several hard links or is a mount.
void replace_text(const std::filesystem::path& file, std::string_view text);
// Throws if that would be refused, and changes nothing.
void check_replaceable(const std::filesystem::path& file);

std::string to_hex(std::span<const uint8_t> bytes);
// False unless `text` is exactly that many bytes in hexadecimal.
[[nodiscard]] bool from_hex(std::string_view text, std::span<uint8_t> bytes);

}  // namespace tessera::config
