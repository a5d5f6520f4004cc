#!/bin/sh
# Imports a venue, holds two seats, buys them and reads the order back. Needs curl and jq, and
# TESSERA_URL, TESSERA_SALE_TOKEN and TESSERA_OPERATOR_TOKEN.
set -eu

answer=$(mktemp)
trap 'rm -f "$answer"' EXIT

# --retry repeats a request after a timeout or a 429. With the same key, that is always safe.
# The answer goes to a file, since curl cannot take a failed try's body back from a pipe.
call() {
  token=$1 path=$2
  shift 2
  : >"$answer"
  if ! curl --silent --show-error --fail-with-body --retry 5 --output "$answer" \
    -H "Authorization: Bearer $token" "$@" "$TESSERA_URL/v1/$path"; then
    cat "$answer" >&2
    return 1
  fi
  cat "$answer"
}

cart=$(cat /proc/sys/kernel/random/uuid)

call "$TESSERA_OPERATOR_TOKEN" 'imports?name=gala' -H "Idempotency-Key: $cart/import" \
  -H 'Content-Type: text/csv' --data-binary @"$(dirname "$0")/venue.csv"

hold=$(call "$TESSERA_SALE_TOKEN" events/gala/holds -H "Idempotency-Key: $cart/hold" \
  --json '{"buyer": "42", "best": {"count": 2}}')
echo "$hold"

call "$TESSERA_SALE_TOKEN" "events/gala/holds/$(printf %s "$hold" | jq -r .hold)/purchase" \
  -H "Idempotency-Key: $cart/purchase" \
  --json "{\"reference\": \"$cart\", \"payload\": \"Ada Lovelace\"}"

call "$TESSERA_SALE_TOKEN" "events/gala/references/$cart"
