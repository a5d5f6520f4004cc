#pragma once

#include "tessera/tickets/inventory/catalogue.h"
#include "tessera/tickets/tenants/consumers.h"
#include "tessera/tickets/tenants/tenants.h"

namespace tessera::tenants {

// From this format a spare's holds stand still, and an event's arrival counts as its first write.
constexpr uint8_t kStillSpareFormat = 5;

// One group's tenants, and beside them what belongs to none: the time, what restores have left, and
// in group 0 the catalogue. docs/inventory.md has the rules. It is deterministic, and belongs to
// one thread.
class Group {
 public:
  // Loads what `store` holds, which waits for the disk and may throw state::Error. `secret` keys
  // the hold IDs: it may have any length, must be the same on every replica of the group for good,
  // and must not be known to buyers. `for_each` loads the events.
  Group(state::Store& store, GroupId id, ByteView secret, ForEach for_each = in_turn);

  [[nodiscard]] GroupId id() const { return id_; }
  [[nodiscard]] Tenants& tenants() { return tenants_; }
  [[nodiscard]] inventory::Catalogue& catalogue() { return catalogue_; }

  // The format of the log so far. It is stored, so that an earlier release's tools refuse the
  // state.
  void raise_format(uint8_t format);
  [[nodiscard]] uint8_t format() const { return format_; }

  // ---- Requests. In requests.cpp. ----

  // What a write with a new ID does, for Tenant::apply. Of the group's own state, a write to an
  // event changes only what leap_if_restored does.
  api::Result decide(Turn& turn, const Request& request, UnixMs now);
  // `show` is null if the scope has no tenant. It changes nothing that another replica would have
  // to know.
  void read(const Show* show, const Request& request, Stamp stamp, AnswerSink& sink);

  // ---- Time ----

  [[nodiscard]] UnixMs time() const { return own_.time.value_or(0); }
  // Expires the holds that are due, and makes the waiting lists' offers. Comes before each entry's
  // requests, whose stamps have this time. A time before the last moves the live holds back with
  // it, and it returns by how much.
  uint64_t advance(UnixMs now);
  // Comes before advance if the time since the last entry is to age no hold. It moves the live
  // holds forward, and returns by how much.
  uint64_t skip_to(UnixMs now);
  // Whether time alone can change an event: a hold is live, or a waiting list has work ahead.
  [[nodiscard]] bool feels_time() {
    return tenants_.has_live_holds() || tenants_.awaits_round(time());
  }
  // Whether entries are needed just for that.
  [[nodiscard]] bool ages_holds() { return !own_.spare && feels_time(); }
  // A spare of an earlier format ages its holds, unless skip_to comes before each advance.
  [[nodiscard]] bool needs_gaps_returned() {
    return own_.spare && !stands_still() && tenants_.has_live_holds();
  }
  // The last time, for a state that did not keep it. Any other ignores this.
  void assume_time(UnixMs time) { own_.time = own_.time.value_or(time); }

  // ---- Restores ----

  // The state is a backup's, and what followed it is lost. So numbers will leap before the next is
  // given out. `newest` is the newest event in the same backup's catalogue. `clock` may be off by
  // any amount: it only sets two restores apart.
  void note_restore(UnixMs clock, api::EventId newest);
  // Whether an entry that has stepped would tell a feed so under a cursor that the restore lost.
  // note_restore prevents that, but 0.2.0's did not, nor 0.3.0's on a slow clock.
  [[nodiscard]] bool gap_takes_lost_cursor() const;
  // Comes before a number is given out, and before an event falls dormant.
  void leap_if_restored() {
    if (own_.restored_at) [[unlikely]]
      leap(*own_.restored_at);
  }
  // A restored group may run idle beside another copy of its backup that sells. So until its first
  // write its positions follow the clock, and that write makes the numbers leap again.
  [[nodiscard]] bool is_spare() const { return own_.spare; }
  // It has been restored, and has had a write since.
  [[nodiscard]] bool has_taken_over() const {
    return !own_.spare && (own_.restored_at || own_.leapt_at > 0);
  }
  // Only while it is spare, after advance.
  void follow_clock(Index index);
  // Comes before each write.
  void note_write(const Request& request) {
    if (own_.spare) [[unlikely]]
      consider_selling(request);
  }
  // Comes before an event's copy is taken in. The group that sends it has had a write.
  void note_arrival();
  // What callers' positions are ahead of the log's, in whole entries.
  [[nodiscard]] Position position_lead() const { return position_of(Index{own_.index_lead}, 0); }

  // ---- Losses ----

  // As note_restore, for a group that has lost the end of its log while the others went on. It is a
  // spare, which no write puts to use, until it is reopened.
  void note_loss(UnixMs clock, uint64_t index_lead);
  [[nodiscard]] bool is_unsettled() const { return own_.unsettled; }
  // `epoch` is for the events without a record, and `newest` as in note_restore.
  void reopen(uint64_t epoch, api::EventId newest);
  // In group 0: tells the feed of orders that whole events may be lost.
  void note_loss_elsewhere() { own_.lost_at = std::max(time(), last_restore() + 1); }
  // Where the events' serial numbers go on from after a restore or a loss.
  [[nodiscard]] uint64_t leapt_serial() const { return own_.leapt_serial; }
  // A spare's holds get back the time that they have stood still so far.
  void return_still_time();

  // As Tenants::save.
  [[nodiscard]] std::function<void(state::Batch&)> save();
  // Of the events, the catalogue and the group's record.
  [[nodiscard]] Checksum digest() const;

 private:
  // As it is stored.
  struct Record {
    using Growable = void;
    static constexpr size_t kFirstFields = 7;
    std::optional<UnixMs> time;         // Of the last entry.
    std::optional<UnixMs> restored_at;  // Until the numbers have leapt.
    api::EventId newest_restored = 0;   // An event up to this may have been created, and lost.
    uint64_t leapt_serial = 0;
    bool spare = false;  // It has had no write since its restore.
    UnixMs leapt_at = 0;
    uint64_t index_lead = 0;
    bool unsettled = false;
    bool stays_spare = false;  // Once it has settled, since it was one before its loss.
    uint64_t first_epoch = 0;  // As in Lane.
    UnixMs lost_at = 0;        // When group 0 heard of another's loss, if it has not leapt since.
  };

  api::Result decode_and_decide(Turn& turn, const Request& request, UnixMs now);
  template <class T>
  api::Result decide_on(Turn& turn, T& command, const Request& request, UnixMs now);
  // The checks that need no event.
  template <class T>
  [[nodiscard]] api::Status admit(const Request& request) const;
  template <class T>
  api::Result run(Turn& turn, T& command, const Request& request, UnixMs now);
  api::Status create(Turn& turn, const Request& request, ByteView packed_manifest,
                     UnixMs now) const;

  [[nodiscard]] api::Result read_feed(const api::ReadFeed& command, Stamp stamp) const;
  [[nodiscard]] api::Result read_lags(const api::ReadLags& command) const;

  // Nobody may pay at a spare, so its holds do not age.
  [[nodiscard]] bool stands_still() const { return own_.spare && format_ >= kStillSpareFormat; }
  // The ID of the feed's one record that belongs to no event, or 0.
  [[nodiscard]] api::RecordId last_restore() const {
    return own_.lost_at != 0 ? own_.lost_at : own_.leapt_at;
  }
  void consider_selling(const Request& request);
  void begin_selling(uint8_t format);
  void leap_again(uint8_t format);
  [[nodiscard]] Bytes encoded() const;
  // An event whose copy is on its way to or from another group must not change unseen. A backup has
  // none, so the first leap takes all.
  void leap(UnixMs now, bool unless_in_transit = false);
  void note_created(inventory::Event& event, uint8_t format, UnixMs now) const;
  // Until its numbers have leapt past the other copy's, a spare finds that one's cursors ahead. Any
  // restored event finds them far ahead, if that copy's clocks were.
  [[nodiscard]] bool has_lost(const inventory::Event& event, api::Cursor cursor) const;

  state::Store& store_;
  GroupId id_;
  uint8_t format_;
  Record own_;
  // When a spare's holds last got their time back. It is stored after `own_`, and only if it is
  // set, since replicas of earlier formats compare those bytes.
  std::optional<UnixMs> still_since_;
  inventory::Catalogue catalogue_;
  Consumers consumers_{store_};
  Tenants tenants_;
};

}  // namespace tessera::tenants
