#pragma once

#include "tessera/base/codec.h"
#include "tessera/tickets/api/limits.h"
#include "tessera/tickets/state/store.h"

namespace tessera::moves {

template <class T>
T decode_stored(ByteView bytes) {
  std::optional<T> value = decode<T>(bytes);
  if (!value) throw state::Damaged("a record about moves is malformed");
  return std::move(*value);
}

// These two are for a global table whose items are numbered in turn. It has the newest `kept`.
template <class T>
void put_numbered(state::Store& store, state::Table table, const T& item, uint64_t kept) {
  store.put(state::Key::global(table).add(item.number), encode(item));
  if (item.number > kept) store.erase(state::Key::global(table).add(item.number - kept));
}

template <class T>
std::vector<T> read_numbered(const state::View& view, state::Table table, uint64_t after) {
  std::vector<T> page;
  const state::Key from = state::Key::global(table).add(after);
  view.scan(state::Key::global(table), from.bytes().last(sizeof after),
            [&](ByteView number, ByteView value) {
              if (state::number_in(number) > after) page.push_back(decode_stored<T>(value));
              return page.size() < api::kMaxItemsPerPage;
            });
  return page;
}

}  // namespace tessera::moves
