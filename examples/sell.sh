#!/bin/sh
# Imports the event gala unless it exists, holds two seats, buys them and reads the order back.
# Needs curl and jq, and TESSERA_URL, TESSERA_SALE_TOKEN and TESSERA_OPERATOR_TOKEN.
set -eu

answer=$(mktemp)
trap 'rm -f "$answer"' EXIT

# Repeats a request until it is done or refused. With the same key, that is always safe.
# curl reads the token from its input, since every user of this machine can see its arguments.
call() {
  token=$1 path=$2
  shift 2
  for _ in 1 2 3 4 5 6; do
    : >"$answer"
    if echo "Authorization: Bearer $token" | curl --silent --show-error --fail-with-body \
      --max-time 15 --output "$answer" -H @- "$@" "$TESSERA_URL/v1/$path"; then
      cat "$answer"
      return
    fi
    cat "$answer" >&2
    refused=$(jq '.outcome == "not_done" and .status < 429' "$answer" 2>/dev/null) || true
    [ "$refused" != true ] || return 1
    sleep 1
  done
  echo "The outcome is unknown. Repeat $path later with the keys and the reference of cart $cart" >&2
  return 3
}

cart=$(cat /proc/sys/kernel/random/uuid)

if ! call "$TESSERA_SALE_TOKEN" events/gala >/dev/null 2>&1; then
  call "$TESSERA_OPERATOR_TOKEN" 'imports?name=gala' -H "Idempotency-Key: $cart/import" \
    -H 'Content-Type: text/csv' --data-binary @"$(dirname "$0")/venue.csv"
fi

hold=$(call "$TESSERA_SALE_TOKEN" events/gala/holds -H "Idempotency-Key: $cart/hold" \
  --json '{"buyer": "42", "best": {"count": 2}}')
echo "$hold"

call "$TESSERA_SALE_TOKEN" "events/gala/holds/$(printf %s "$hold" | jq -r .hold)/purchase" \
  -H "Idempotency-Key: $cart/purchase" \
  --json "{\"reference\": \"$cart\", \"payload\": \"Ada Lovelace\"}"

call "$TESSERA_SALE_TOKEN" "events/gala/references/$cart"
