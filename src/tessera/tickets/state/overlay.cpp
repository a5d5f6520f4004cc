#include "tessera/tickets/state/overlay.h"

namespace tessera::state {
namespace {

bool survives(const Batch::Write& write, uint64_t dropped_at) {
  return write.action == Batch::Action::kPut && write.number > dropped_at;
}

}  // namespace

std::optional<Bytes> Overlay::get(const Key& key) const {
  const std::string_view name = text_of(key.bytes());
  const uint64_t dropped_at = batch_->dropped_at(name, count_);
  const Batch::Write* const write = batch_->at_or_after(name, count_);
  if (write != nullptr && write->key() == name) {
    if (!survives(*write, dropped_at)) return std::nullopt;
    return copy_of(bytes_of(write->value()));
  }
  return dropped_at != 0 ? std::nullopt : below_->get(key);
}

void Overlay::scan(const Key& prefix, ByteView from, const Visitor& visit) const {
  const std::string_view start = text_of(prefix.bytes());
  // No prefix spans two events, so one drop covers all of the scan or none of it.
  const uint64_t dropped_at = batch_->dropped_at(start, count_);
  const auto seek = [&](const std::string& key) {
    const Batch::Write* const write = batch_->at_or_after(key, count_);
    return write != nullptr && write->key().starts_with(start) ? write : nullptr;
  };
  const Batch::Write* own = seek(std::string(start).append(text_of(from)));
  const auto own_suffix = [&] { return own->key().substr(start.size()); };
  bool going = true;
  const auto visit_own = [&] {
    if (survives(*own, dropped_at)) going = visit(bytes_of(own_suffix()), bytes_of(own->value()));
    own = seek(std::string(own->key()) + '\0');
  };

  if (dropped_at == 0) {
    below_->scan(prefix, from, [&](ByteView suffix, ByteView value) {
      bool replaced = false;
      while (going && own != nullptr && own_suffix() <= text_of(suffix)) {
        replaced = own_suffix() == text_of(suffix);
        visit_own();
      }
      if (going && !replaced) going = visit(suffix, value);
      return going;
    });
  }
  while (going && own != nullptr) visit_own();
}

}  // namespace tessera::state
