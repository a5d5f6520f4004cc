// A register is an index of keys that has left memory. Its entries are in the store, in pages that
// their fingerprints choose, and memory has only a filter, which can be halved again and again.
#pragma once

#include "tessera/tickets/results/bloom_block.h"
#include "tessera/tickets/results/key_index.h"
#include "tessera/tickets/state/batch.h"
#include "tessera/tickets/state/store.h"

namespace tessera::results {

// It never changes, so any threads may read it.
class Register {
 public:
  struct Header {
    uint64_t keys = 0;
    // With the event's earlier registers, it has every key of the bundles below this one.
    uint64_t covered = 0;
    // Each is the logarithm of a count.
    uint8_t part_bits = 0;  // A part has some pages, and one stored piece of the filter.
    uint8_t page_bits = 0;
    uint8_t stored_block_bits = 0;
    uint8_t block_bits = 0;  // In memory.

    [[nodiscard]] size_t filter_bytes() const { return sizeof(BloomBlock) << block_bits; }
    [[nodiscard]] uint64_t keys_per_block() const { return keys >> block_bits; }
  };

  // All of the event's, oldest first.
  static std::vector<std::shared_ptr<const Register>> load(const state::View& view, uint64_t event);

  Register(uint64_t event, uint64_t number, Header header)
      : event_(event), number_(number), header_(header) {}

  [[nodiscard]] uint64_t number() const { return number_; }
  [[nodiscard]] const Header& header() const { return header_; }

  void prefetch(uint64_t hash) const;
  // False is certain.
  [[nodiscard]] bool may_have(uint64_t hash) const;
  // Adds what KeyIndex::find would have given. It takes one read.
  void find(const state::View& view, uint64_t hash, KeyIndex::Found& bundles) const;

  // The same with half the filter, which must have two blocks or more. A start will load that size.
  [[nodiscard]] std::shared_ptr<const Register> halved(state::Batch& batch) const;

 private:
  friend class RegisterWriter;

  [[nodiscard]] state::Key key_in(state::Table table) const;
  void load_filter(const state::View& view);

  uint64_t event_;
  uint64_t number_;
  Header header_;
  std::vector<BloomBlock> filter_;
};

// Makes a register of an index, over as many checkpoints as it takes. The header goes last, so a
// start knows nothing of one that was cut short, and the next attempt writes over it.
class RegisterWriter {
 public:
  RegisterWriter(uint64_t event, uint64_t number, uint64_t covered,
                 std::shared_ptr<const KeyIndex> index);

  [[nodiscard]] const Register::Header& header() const { return made_->header_; }
  [[nodiscard]] uint64_t keys_left() const { return keys_left_; }
  // Only before the first write. False if the filter can be no smaller.
  bool halve_filter();
  // Writes about `quota` keys, and takes them off it. Returns the register once it is whole.
  std::shared_ptr<const Register> write(int64_t& quota, state::Batch& batch);

 private:
  // Returns how many keys it had.
  size_t write_part(state::Batch& batch);

  std::shared_ptr<const KeyIndex> index_;
  std::shared_ptr<Register> made_;
  uint64_t next_part_ = 0;
  uint64_t keys_left_;
};

}  // namespace tessera::results
