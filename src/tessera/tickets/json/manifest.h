// A manifest's JSON form, in which tiers go by name. What is written can be read back.
#pragma once

#include <set>

#include "tessera/tickets/api/addition.h"
#include "tessera/tickets/json/writer.h"

namespace tessera::json {

// These throw Error. They check the form, and api::validate checks the content.
// `more_pools` gets the names of the pools that say that they are no total.
api::Manifest read_manifest(Fields& fields, std::set<std::string>& more_pools);
api::Terms read_terms(Fields& fields);

// These add fields to `out`.
void write_manifest(Writer& out, const api::Manifest& manifest);
void write_terms(Writer& out, const api::Terms& terms);
// Counts of sections, seats and standing places, and the tiers: what a dry run shows.
void write_summary(Object& out, const api::Manifest& manifest);
// What adding to the event would do, but for the problems.
void write_difference(Object& out, const api::Difference& difference, const api::Manifest& event);
// The fields of that refusal, with its `detail`.
void write_unlisted(Writer& out, const api::Unlisted& unlisted, const api::SeatIndex& event);

// The same for a tree.
inline void write_manifest(Object& out, const api::Manifest& manifest) {
  add_to(out, write_manifest, manifest);
}
inline void write_terms(Object& out, const api::Terms& terms) { add_to(out, write_terms, terms); }
inline void write_unlisted(Object& out, const api::Unlisted& unlisted,
                           const api::SeatIndex& event) {
  add_to(out, write_unlisted, unlisted, event);
}

}  // namespace tessera::json
