openapi: 3.1.0
info:
  title: Tessera
  version: "1"
  description: |
    A replicated ticket inventory. Every write is all or nothing, and is durable once answered.

    Send an `Idempotency-Key` with each write. A retry with the same key, through any gateway,
    takes effect at most once and gets the original answer. An error's `outcome` is `not_done`
    or `unknown`; after `unknown`, or no answer at all, retry with the same key.
    The header `Tessera-First-Try: true` says that no other try with this key can have taken
    effect. A write that the gateway then turns away is `not_done`, rather than `unknown`.

    An answer that the cluster gave about an event has the header `Tessera-Group`, with the number
    of the event's group. A load balancer may route by it.

    Money is in minor units. IDs are strings. Unknown fields and nulls in requests are errors.
    So is a JSON number of 2^53 or more, which may have been rounded. A `maxLength` counts the
    bytes of UTF-8. A POST whose body can have more than a payload needs `Content-Length`, even if
    that is 0, or a chunked body.
servers:
  - url: http://127.0.0.1:8080
security:
  - sale: []
  - operator: []
tags:
  - {name: sale, description: Holding and buying}
  - {name: reads, description: Linearizable reads}
  - {name: operator, description: These need an operator token}

paths:
  /v1/events/{event}/holds:
    parameters: [$ref: "#/components/parameters/Event"]
    post:
      operationId: createHold
      tags: [sale]
      summary: Hold named seats, the best available, or standing places
      description: Give `seats` or `best`, either with `standing` if wanted, or `standing` alone.
      parameters: [$ref: "#/components/parameters/Key"]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [buyer]
              additionalProperties: false
              properties:
                buyer:
                  anyOf:
                    - $ref: "#/components/schemas/Decimal"
                    - {type: integer, minimum: 0, maximum: 9007199254740991}
                seats: {$ref: "#/components/schemas/SeatLabels"}
                best: {$ref: "#/components/schemas/Best"}
                standing: {$ref: "#/components/schemas/StandingCount"}
                channel:
                  type: string
                  description: All the places come from this channel, within its own window
                replaces:
                  type: object
                  description: For an exchange. This order's places do not count against the buyer's limits
                  required: [order]
                  additionalProperties: false
                  properties:
                    order: {$ref: "#/components/schemas/OrderId"}
                    event: {type: string, description: If it is on another date of the series}
                payload: {$ref: "#/components/schemas/Payload"}
                payload_base64: {$ref: "#/components/schemas/PayloadBase64"}
      responses:
        "201":
          description: Held, at frozen prices
          content: {application/json: {schema: {$ref: "#/components/schemas/Held"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/events/{event}/packages:
    parameters: [$ref: "#/components/parameters/Event"]
    post:
      operationId: holdPackage
      tags: [sale]
      summary: Hold places on several dates of a series, all or none
      description: >
        The path names the series, which is also where the hold is extended, released and bought.
        A refusal that is due to one date names it in `part`.
      parameters: [$ref: "#/components/parameters/Key"]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [buyer, parts]
              additionalProperties: false
              properties:
                buyer:
                  anyOf:
                    - $ref: "#/components/schemas/Decimal"
                    - {type: integer, minimum: 0, maximum: 9007199254740991}
                parts:
                  type: array
                  minItems: 1
                  maxItems: 128
                  items: {$ref: "#/components/schemas/Wish"}
                same_seats:
                  $ref: "#/components/schemas/Best"
                  description: The best seats that are free on all the dates. The parts then ask for no seats
                payload: {$ref: "#/components/schemas/Payload"}
                payload_base64: {$ref: "#/components/schemas/PayloadBase64"}
      responses:
        "201":
          description: Held, at frozen prices
          content: {application/json: {schema: {$ref: "#/components/schemas/Package"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/events/{event}/holds/{hold}:
    parameters: [$ref: "#/components/parameters/Event", $ref: "#/components/parameters/Hold"]
    get:
      operationId: getHold
      tags: [reads]
      summary: Read a hold
      responses:
        "200":
          description: The hold while it is live, which for a package is `Held`, or the order that it became
          content:
            application/json:
              schema:
                oneOf:
                  - allOf: [$ref: "#/components/schemas/Answer", $ref: "#/components/schemas/Hold"]
                  - $ref: "#/components/schemas/Package"
                  - $ref: "#/components/schemas/Purchased"
        default: {$ref: "#/components/responses/Problem"}

  /v1/events/{event}/holds/{hold}/extend:
    parameters: [$ref: "#/components/parameters/Event", $ref: "#/components/parameters/Hold"]
    post:
      operationId: extendHold
      tags: [sale]
      summary: Move a live hold's deadline
      parameters: [$ref: "#/components/parameters/Key"]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [for_ms]
              additionalProperties: false
              properties:
                for_ms:
                  type: integer
                  description: From now. The event's `max_hold_ms` caps the deadline.
                payload: {$ref: "#/components/schemas/Payload"}
                payload_base64: {$ref: "#/components/schemas/PayloadBase64"}
      responses:
        "200":
          description: The new deadline
          content:
            application/json:
              schema:
                allOf: [$ref: "#/components/schemas/Answer"]
                required: [expires_at]
                properties:
                  expires_at: {$ref: "#/components/schemas/Expiry"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/events/{event}/holds/{hold}/release:
    parameters: [$ref: "#/components/parameters/Event", $ref: "#/components/parameters/Hold"]
    post:
      operationId: releaseHold
      tags: [sale]
      summary: Release a hold, whole or in part
      parameters: [$ref: "#/components/parameters/Key"]
      requestBody: {$ref: "#/components/requestBodies/Part"}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/events/{event}/holds/{hold}/purchase:
    parameters: [$ref: "#/components/parameters/Event", $ref: "#/components/parameters/Hold"]
    post:
      operationId: purchaseHold
      tags: [sale]
      summary: Buy the held places
      description: >
        A second purchase of the hold, under any key, learns the same order, and what has been
        refunded of it. If that is all of it, the answer is `order_refunded`.
      parameters: [$ref: "#/components/parameters/Key"]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                reference:
                  type: string
                  maxLength: 128
                  description: Your own name for the order, unique in the event
                payload: {$ref: "#/components/schemas/Payload"}
                payload_base64: {$ref: "#/components/schemas/PayloadBase64"}
      responses:
        "201":
          description: Sold
          content: {application/json: {schema: {$ref: "#/components/schemas/Purchased"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/events/{event}/waiting-list:
    parameters: [$ref: "#/components/parameters/Event"]
    post:
      operationId: joinWaitingList
      tags: [sale]
      summary: Put a buyer in line for the best seats, or for standing places
      description: >
        Give `best` or `standing`. A buyer has one entry. Those who join before the opening are
        ordered by a draw, and later ones by arrival.
      parameters: [$ref: "#/components/parameters/Key"]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [buyer]
              additionalProperties: false
              properties:
                buyer:
                  anyOf:
                    - $ref: "#/components/schemas/Decimal"
                    - {type: integer, minimum: 0, maximum: 9007199254740991}
                best: {$ref: "#/components/schemas/Best"}
                standing: {$ref: "#/components/schemas/StandingCount"}
                payload: {$ref: "#/components/schemas/Payload"}
                payload_base64: {$ref: "#/components/schemas/PayloadBase64"}
      responses:
        "201": {$ref: "#/components/responses/Entry"}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: getWaitingList
      tags: [reads]
      summary: Read the list's length, its cap and its draw
      responses:
        "200": {$ref: "#/components/responses/WaitingList"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/events/{event}/waiting-list/{buyer}:
    parameters: [$ref: "#/components/parameters/Event", $ref: "#/components/parameters/Buyer"]
    get:
      operationId: getEntry
      tags: [reads]
      summary: Read a buyer's place in line, or offer
      responses:
        "200": {$ref: "#/components/responses/Entry"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/events/{event}/waiting-list/{buyer}/leave:
    parameters: [$ref: "#/components/parameters/Event", $ref: "#/components/parameters/Buyer"]
    post:
      operationId: leaveWaitingList
      tags: [sale]
      summary: Take a buyer out of line, and release any live offer
      parameters: [$ref: "#/components/parameters/Key"]
      requestBody: {$ref: "#/components/requestBodies/PayloadOnly"}
      responses:
        "200": {$ref: "#/components/responses/Entry"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/events/{event}/offers:
    parameters: [$ref: "#/components/parameters/Event"]
    get:
      operationId: listOffers
      tags: [reads]
      summary: Read the holds that the waiting list has made, oldest first
      parameters:
        - {name: after, in: query, schema: {$ref: "#/components/schemas/Decimal"}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000}}
      responses:
        "200":
          description: Pass `next` as `after` to go on
          content:
            application/json:
              schema:
                allOf: [$ref: "#/components/schemas/Answer"]
                required: [offers, next]
                properties:
                  offers: {type: array, items: {$ref: "#/components/schemas/Offer"}}
                  next: {$ref: "#/components/schemas/Decimal"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/events/{event}/offers/stream:
    parameters: [$ref: "#/components/parameters/Event"]
    get:
      operationId: streamOffers
      tags: [reads]
      summary: Follow offers as server-sent events
      description: It starts after `Last-Event-ID`, or else after `after`, or else at the first offer.
      parameters:
        - {name: after, in: query, schema: {$ref: "#/components/schemas/Decimal"}}
        - {name: Last-Event-ID, in: header, schema: {$ref: "#/components/schemas/Decimal"}}
      responses:
        "200":
          description: As the stream of changes, but each message's `data` is an Offer. Each comes once.
          content: {text/event-stream: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/events/{event}/orders/{order}/refund:
    parameters: [$ref: "#/components/parameters/Event", $ref: "#/components/parameters/Order"]
    post:
      operationId: refundOrder
      tags: [sale]
      summary: Refund an order, whole or in part
      description: >
        A repeat frees nothing more. So `standing.count` is the total to have been refunded,
        earlier refunds included.
      parameters: [$ref: "#/components/parameters/Key"]
      requestBody:
        description: Without `seats` and `standing`, as in `{}`, all that it has not passed on
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                seats: {$ref: "#/components/schemas/SeatLabels"}
                standing: {$ref: "#/components/schemas/StandingCount"}
                channel: {type: string, description: The seats join this channel}
                payload: {$ref: "#/components/schemas/Payload"}
                payload_base64: {$ref: "#/components/schemas/PayloadBase64"}
      responses:
        "200":
          description: What this request freed
          content:
            application/json:
              schema:
                allOf: [$ref: "#/components/schemas/Answer"]
                required: [places, amount]
                properties:
                  places: {type: integer}
                  amount: {$ref: "#/components/schemas/Money"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/events/{event}/orders/{order}/change:
    parameters: [$ref: "#/components/parameters/Event", $ref: "#/components/parameters/Order"]
    post:
      operationId: changeOrder
      tags: [sale]
      summary: Give up places, buy a hold and pass tickets on, all or nothing
      description: >
        The hold and the passed tickets each become a new order. The reference and the payload go to
        the first of those.
      parameters: [$ref: "#/components/parameters/Key"]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                give_up: {$ref: "#/components/schemas/Tickets"}
                channel: {type: string, description: The seats that are given up join this channel}
                hold: {$ref: "#/components/schemas/HoldId"}
                hold_event: {type: string, description: If the hold is on another date of the series}
                pass_on: {$ref: "#/components/schemas/Tickets"}
                to: {$ref: "#/components/schemas/Decimal", description: The buyer who gets `pass_on`}
                reference: {type: string, maxLength: 128}
                payload: {$ref: "#/components/schemas/Payload"}
                payload_base64: {$ref: "#/components/schemas/PayloadBase64"}
      responses:
        "200":
          description: Changed
          content: {application/json: {schema: {$ref: "#/components/schemas/OrderChanged"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/events/{event}/orders/{order}:
    parameters: [$ref: "#/components/parameters/Event", $ref: "#/components/parameters/Order"]
    get:
      operationId: getOrder
      tags: [reads]
      summary: Read an order
      responses:
        "200": {$ref: "#/components/responses/Order"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/events/{event}/references/{reference}:
    parameters:
      - $ref: "#/components/parameters/Event"
      - {name: reference, in: path, required: true, schema: {type: string}}
    get:
      operationId: findOrder
      tags: [reads]
      summary: Read an order by your own reference
      responses:
        "200": {$ref: "#/components/responses/Order"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/events/{event}/references:
    parameters: [$ref: "#/components/parameters/Event"]
    get:
      operationId: findOrderByQuery
      tags: [reads]
      summary: Read an order by any reference, even `.` or `..`, which browsers take out of a path
      parameters:
        - {name: reference, in: query, required: true, schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Order"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/events/{event}/buyers/{buyer}:
    parameters: [$ref: "#/components/parameters/Event", $ref: "#/components/parameters/Buyer"]
    get:
      operationId: getBuyer
      tags: [reads]
      summary: Read a buyer's holds and orders
      responses:
        "200":
          description: The newest 1,000 of each, newest first
          content:
            application/json:
              schema:
                allOf: [$ref: "#/components/schemas/Answer"]
                required: [places, holds, orders]
                properties:
                  places: {type: integer, description: What counts against the limit per buyer}
                  holds: {type: array, items: {$ref: "#/components/schemas/Hold"}}
                  orders: {type: array, items: {$ref: "#/components/schemas/OrderId"}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/events/{event}:
    parameters: [$ref: "#/components/parameters/Event"]
    get:
      operationId: getAvailability
      tags: [reads]
      summary: Read the state of the sale, and totals by section, tier and pool
      responses:
        "200":
          description: >
            Standing places count in `total`, `tiers` and `pools`. Those are as the general sale
            sees them, so a channel's free places count as blocked.
          content:
            application/json:
              schema:
                allOf: [$ref: "#/components/schemas/Answer"]
                required: [sale, terms, total, sections, tiers, pools, revision, channels]
                properties:
                  sale: {$ref: "#/components/schemas/SaleState"}
                  revision: {$ref: "#/components/schemas/Revision"}
                  channels:
                    type: array
                    items:
                      type: object
                      required: [name, sale, free]
                      properties:
                        name: {type: string}
                        sale: {$ref: "#/components/schemas/SaleState"}
                        free: {type: integer}
                  dates:
                    type: array
                    description: A series' live dates, if it has any. Its `total` is their sum.
                    items:
                      allOf: [$ref: "#/components/schemas/Counts"]
                      required: [event, sale]
                      properties:
                        event: {$ref: "#/components/schemas/EventId"}
                        name: {$ref: "#/components/schemas/DateName"}
                        sale: {$ref: "#/components/schemas/SaleState"}
                  terms: {$ref: "#/components/schemas/Terms"}
                  total: {$ref: "#/components/schemas/Counts"}
                  sections: {$ref: "#/components/schemas/NamedCounts"}
                  tiers: {$ref: "#/components/schemas/NamedCounts"}
                  pools: {$ref: "#/components/schemas/NamedCounts"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/events/{event}/manifest:
    parameters: [$ref: "#/components/parameters/Event"]
    get:
      operationId: getManifest
      tags: [reads]
      summary: Read the event's seats, prices and terms
      responses:
        "200":
          description: Read it again when the event's `revision` changes
          content:
            application/json:
              schema:
                allOf: [$ref: "#/components/schemas/Answer"]
                required: [manifest, revision]
                properties:
                  revision: {$ref: "#/components/schemas/Revision"}
                  manifest: {$ref: "#/components/schemas/Manifest"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/events/{event}/seat-map:
    parameters: [$ref: "#/components/parameters/Event"]
    get:
      operationId: getSeatMap
      tags: [reads]
      summary: Read the state of every seat
      parameters:
        - name: channel
          in: query
          description: Show as free what a hold in this channel could get. The feed has no such view.
          schema: {type: string}
      responses:
        "200":
          description: The changes after `cursor` are exactly what the map lacks
          content:
            application/json:
              schema:
                allOf: [$ref: "#/components/schemas/Answer"]
                required: [cursor, revision, states, pools]
                properties:
                  revision: {$ref: "#/components/schemas/Revision"}
                  cursor: {$ref: "#/components/schemas/Decimal"}
                  states:
                    type: string
                    pattern: "^[fhsb]*$"
                    description: One letter a seat, in manifest order. Free, held, sold, blocked.
                  pools: {$ref: "#/components/schemas/NamedCounts"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/events/{event}/changes:
    parameters: [$ref: "#/components/parameters/Event"]
    get:
      operationId: listChanges
      tags: [reads]
      summary: Read changes, oldest first
      parameters:
        - {name: after, in: query, schema: {$ref: "#/components/schemas/Decimal"}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000}}
      responses:
        "200":
          description: Pass `next` as `after` to go on
          content:
            application/json:
              schema:
                allOf: [$ref: "#/components/schemas/Answer"]
                required: [changes, next]
                properties:
                  changes: {type: array, items: {$ref: "#/components/schemas/Change"}}
                  next: {$ref: "#/components/schemas/Decimal"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/events/{event}/changes/stream:
    parameters: [$ref: "#/components/parameters/Event"]
    get:
      operationId: streamChanges
      tags: [reads]
      summary: Follow changes as server-sent events
      description: It starts after `Last-Event-ID`, or else after `after`, or else now.
      parameters:
        - {name: after, in: query, schema: {$ref: "#/components/schemas/Decimal"}}
        - {name: Last-Event-ID, in: header, schema: {$ref: "#/components/schemas/Decimal"}}
      responses:
        "200":
          description: >
            Each message's `id` is a cursor and its `data` a Change. If the feed can't go on, the
            last message has the type `problem`, and its `data` is a Problem. A request with
            `Last-Event-ID` gets a stream that ends at once in place of 429 or 504, so that an
            EventSource tries again.
          content: {text/event-stream: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/public/{event}/seat-map:
    parameters:
      - {name: event, in: path, required: true, schema: {$ref: "#/components/schemas/EventId"}}
    get:
      operationId: getPublicSeatMap
      tags: [reads]
      security: []
      summary: Read the seats' states of a public event, or those that have changed
      description: >
        For the events in a gateway's `--public-events`. The answer is always compressed with gzip.
        It may be half a second old, and a shared cache may keep it for a second more.
      parameters:
        - {name: after, in: query, description: The `version` that you have, schema: {type: string}}
      responses:
        "200":
          description: The whole map, if the gateway does not know `after`
          content:
            application/json:
              schema:
                type: object
                required: [event, version, revision, time, states]
                properties:
                  event: {$ref: "#/components/schemas/EventId"}
                  version: {type: string}
                  revision: {$ref: "#/components/schemas/Revision"}
                  time: {type: string, format: date-time}
                  states:
                    type: string
                    pattern: "^[fhsb.]*$"
                    description: As in a seat map. A dot means the same state as in `after`.
        default: {$ref: "#/components/responses/Problem"}

  /v1/batch:
    post:
      operationId: batch
      tags: [sale]
      summary: Make many calls in one request
      description: >
        Each item has its own key, status and outcome, exactly as if it had come alone. Items may
        run in any order. Any operation that takes and gives JSON can be one. A status other than
        200 is the answer for all of them, and none has run in this try.
      requestBody:
        required: true
        description: One item on each line. At most 1,000 lines and 1 MiB.
        content: {application/x-ndjson: {schema: {$ref: "#/components/schemas/BatchItem"}}}
      responses:
        "200":
          description: >
            One line for each item, in the order in which they finish. A line waits at most 1 ms
            for the others, so read them as they come. If the answer breaks off, the outcome of
            the items without a line is unknown.
          content: {application/x-ndjson: {schema: {$ref: "#/components/schemas/BatchAnswer"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/events:
    get:
      operationId: listEvents
      tags: [reads]
      summary: List events, oldest first, and then each series with its dates
      parameters:
        - {name: after, in: query, schema: {$ref: "#/components/schemas/EventId"}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000}}
      responses:
        "200":
          description: Pass `next` as `after` to go on. An empty page is the end.
          content:
            application/json:
              schema:
                allOf: [$ref: "#/components/schemas/Answer"]
                required: [events]
                properties:
                  events: {type: array, items: {$ref: "#/components/schemas/Event"}}
                  next: {$ref: "#/components/schemas/EventId"}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: createEvent
      tags: [operator]
      security: [operator: []]
      summary: Create an event
      description: >
        The same name and manifest give the same event, or `placed_otherwise` if that has another
        `group` or `expected_demand` than is given.
      parameters: [$ref: "#/components/parameters/Key", $ref: "#/components/parameters/DryRun"]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name, manifest]
              additionalProperties: false
              properties:
                name: {type: string, minLength: 1, maxLength: 200}
                manifest: {$ref: "#/components/schemas/Manifest"}
                expected_demand: {type: integer, description: In any unit that all events share}
                group: {type: integer, description: "Without it, the group with the least expected demand if the event has one, and otherwise with the fewest events"}
                series: {type: string, description: The name or ID of the series of which it is a date}
      responses:
        "200": {$ref: "#/components/responses/DryRun"}
        "201": {$ref: "#/components/responses/Created"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/series:
    post:
      operationId: createSeries
      tags: [operator]
      security: [operator: []]
      summary: Create a series, without dates
      description: >
        A series is an event without places, so the other operations take it too. Its
        `max_per_buyer` counts all its dates together, and its other terms are those of packages.
      parameters: [$ref: "#/components/parameters/Key"]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name]
              additionalProperties: false
              properties:
                name: {type: string, minLength: 1, maxLength: 200}
                terms: {$ref: "#/components/schemas/Terms"}
                decimals: {type: integer, minimum: 0, maximum: 4, default: 2}
                expected_demand: {type: integer}
                group: {type: integer}
      responses:
        "201": {$ref: "#/components/responses/Created"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/imports:
    post:
      operationId: importEvent
      tags: [operator]
      security: [operator: []]
      summary: Create an event from a venue's spreadsheet
      description: >
        The file has one line for each seat, or for each run of seats. A parameter
        `price.TIER` sets the price of that tier, in minor units.
      parameters:
        - $ref: "#/components/parameters/Key"
        - $ref: "#/components/parameters/DryRun"
        - {name: name, in: query, required: true, schema: {type: string}}
        - {name: expected_demand, in: query, schema: {type: integer}}
        - {name: group, in: query, schema: {type: integer}}
        - {name: series, in: query, schema: {type: string}}
        - {name: max_per_buyer, in: query, schema: {type: integer}}
        - {name: hold_ms, in: query, schema: {type: integer}}
        - {name: max_hold_ms, in: query, schema: {type: integer}}
        - {name: opens_at, in: query, schema: {$ref: "#/components/schemas/Time"}}
        - {name: closes_at, in: query, schema: {$ref: "#/components/schemas/Time"}}
        - name: default_price
          in: query
          description: For places that the file gives no price
          schema: {$ref: "#/components/schemas/Money"}
        - name: decimals
          in: query
          description: The currency's, for the file's `price` column and for showing prices
          schema: {type: integer, minimum: 0, maximum: 4, default: 2}
        - name: encoding
          in: query
          description: The file's, such as `windows-1252` or `utf-16`
          schema: {type: string, default: utf-8}
        - name: ignore
          in: query
          description: Headings of columns that say nothing about the sale, with commas between them
          schema: {type: string}
      requestBody:
        required: true
        content: {text/csv: {schema: {type: string}}}
      responses:
        "200": {$ref: "#/components/responses/DryRun"}
        "201": {$ref: "#/components/responses/Created"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/events/{event}/amend:
    parameters: [$ref: "#/components/parameters/Event"]
    post:
      operationId: amendEvent
      tags: [operator]
      security: [operator: []]
      summary: Change the terms, prices or expected demand
      description: It changes only what is given. Live holds keep their prices and deadlines, but a higher `max_hold_ms` lets them be extended further.
      parameters: [$ref: "#/components/parameters/Key"]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                payload: {$ref: "#/components/schemas/Payload"}
                payload_base64: {$ref: "#/components/schemas/PayloadBase64"}
                opens_at: {$ref: "#/components/schemas/TimeOrNone"}
                closes_at: {$ref: "#/components/schemas/TimeOrNone"}
                hold_ms: {type: integer}
                max_hold_ms: {type: integer, description: 0 is twice `hold_ms`}
                max_per_buyer: {type: integer, description: 0 is no limit}
                expected_demand: {type: integer}
                decimals: {type: integer, description: Only for an event that was stored without them}
                prices:
                  type: array
                  items:
                    type: object
                    required: [tier, price]
                    additionalProperties: false
                    properties:
                      tier: {type: string}
                      price: {$ref: "#/components/schemas/Money"}
      responses:
        "200":
          description: Amended
          content: {application/json: {schema: {$ref: "#/components/schemas/Amended"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/events/{event}/rename:
    parameters: [$ref: "#/components/parameters/Event"]
    post:
      operationId: renameEvent
      tags: [operator]
      security: [operator: []]
      summary: Give the event another name
      description: Its former names go on finding it, and stay taken, until it is archived.
      parameters: [$ref: "#/components/parameters/Key"]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name]
              additionalProperties: false
              properties:
                payload: {$ref: "#/components/schemas/Payload"}
                payload_base64: {$ref: "#/components/schemas/PayloadBase64"}
                name: {type: string, minLength: 1, maxLength: 200}
      responses:
        "200": {$ref: "#/components/responses/Created"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/events/{event}/seats:
    parameters: [$ref: "#/components/parameters/Event"]
    post:
      operationId: addSeats
      tags: [operator]
      security: [operator: []]
      summary: Add the seats and standing places that a manifest has and the event lacks
      description: >
        The manifest is the whole venue: if it lacks a seat or a pool of the event, the answer is
        `mismatch`, and names them. For new places alone, use `only_new` and `confirm`. A pool's
        capacity is its new total. Nothing is removed or changed, and its terms are ignored.
      parameters:
        - $ref: "#/components/parameters/Key"
        - $ref: "#/components/parameters/DryRun"
        - $ref: "#/components/parameters/OnlyNew"
        - $ref: "#/components/parameters/Confirm"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [manifest]
              additionalProperties: false
              properties:
                manifest: {$ref: "#/components/schemas/Manifest"}
      responses:
        "200": {$ref: "#/components/responses/Added"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/events/{event}/imports:
    parameters: [$ref: "#/components/parameters/Event"]
    post:
      operationId: importSeats
      tags: [operator]
      security: [operator: []]
      summary: The same from a spreadsheet
      description: >
        A tier that the event has needs no price. A parameter `price.TIER` replaces the file's
        price of that tier, in minor units.
      parameters:
        - $ref: "#/components/parameters/Key"
        - $ref: "#/components/parameters/DryRun"
        - $ref: "#/components/parameters/OnlyNew"
        - $ref: "#/components/parameters/Confirm"
        - {name: default_price, in: query, schema: {$ref: "#/components/schemas/Money"}}
        - {name: encoding, in: query, schema: {type: string, default: utf-8}}
        - {name: ignore, in: query, schema: {type: string}}
      requestBody:
        required: true
        content: {text/csv: {schema: {type: string}}}
      responses:
        "200": {$ref: "#/components/responses/Added"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/events/{event}/channels/{channel}:
    parameters: [$ref: "#/components/parameters/Event", $ref: "#/components/parameters/Channel"]
    post:
      operationId: setAside
      tags: [operator]
      security: [operator: []]
      summary: Set places aside for a channel, or change its window
      description: >
        A new name makes a channel. Only a hold that names it gets its places. Those that are held
        or sold stay with their buyers, and come back to it. `areas` pass over the seats of other
        channels, and `seats` do not.
      parameters: [$ref: "#/components/parameters/Key"]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                seats: {$ref: "#/components/schemas/SeatLabels"}
                areas: {$ref: "#/components/schemas/Areas"}
                standing:
                  type: array
                  description: The channel's new total in each of these pools
                  items: {$ref: "#/components/schemas/StandingCount"}
                allow_empty: {type: boolean, description: Makes a new channel even without places}
                opens_at: {$ref: "#/components/schemas/TimeOrNone"}
                closes_at: {$ref: "#/components/schemas/TimeOrNone"}
                payload: {$ref: "#/components/schemas/Payload"}
                payload_base64: {$ref: "#/components/schemas/PayloadBase64"}
      responses:
        "200": {$ref: "#/components/responses/Covered"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/events/{event}/channels/{channel}/open:
    parameters: [$ref: "#/components/parameters/Event", $ref: "#/components/parameters/Channel"]
    post:
      operationId: openChannel
      tags: [operator]
      security: [operator: []]
      summary: Give a channel's places to the general sale
      description: Without `seats` and `areas` it gives all of them, and the channel ends.
      parameters: [$ref: "#/components/parameters/Key"]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                seats: {$ref: "#/components/schemas/SeatLabels"}
                areas: {$ref: "#/components/schemas/Areas"}
                payload: {$ref: "#/components/schemas/Payload"}
                payload_base64: {$ref: "#/components/schemas/PayloadBase64"}
      responses:
        "200": {$ref: "#/components/responses/Covered"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/events/{event}/orders/{order}/erase-payload:
    parameters: [$ref: "#/components/parameters/Event", $ref: "#/components/parameters/Order"]
    post:
      operationId: erasePayload
      tags: [operator]
      security: [operator: []]
      summary: Delete an order's payload for good, and keep the sale
      parameters: [$ref: "#/components/parameters/Key"]
      requestBody: {$ref: "#/components/requestBodies/PayloadOnly"}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/events/{event}/block:
    parameters: [$ref: "#/components/parameters/Event"]
    post:
      operationId: blockSeats
      tags: [operator]
      security: [operator: []]
      summary: Take places off sale
      description: >
        Of `areas` and `pools` it takes the free places now. The others stay with their buyers,
        and are blocked if they come free.
      parameters: [$ref: "#/components/parameters/Key"]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                seats: {$ref: "#/components/schemas/SeatLabels"}
                areas: {$ref: "#/components/schemas/Areas"}
                pools: {type: array, items: {type: string}}
                even_taken:
                  type: boolean
                  default: false
                  description: The same for `seats`, which must otherwise be free
                reason: {type: string, maxLength: 200}
                payload: {$ref: "#/components/schemas/Payload"}
                payload_base64: {$ref: "#/components/schemas/PayloadBase64"}
      responses:
        "200": {$ref: "#/components/responses/Covered"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/events/{event}/unblock:
    parameters: [$ref: "#/components/parameters/Event"]
    post:
      operationId: unblockSeats
      tags: [operator]
      security: [operator: []]
      summary: Put blocked places back on sale
      parameters: [$ref: "#/components/parameters/Key"]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                seats: {$ref: "#/components/schemas/SeatLabels"}
                areas: {$ref: "#/components/schemas/Areas"}
                pools: {type: array, items: {type: string}}
                payload: {$ref: "#/components/schemas/Payload"}
                payload_base64: {$ref: "#/components/schemas/PayloadBase64"}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/events/{event}/blocks:
    parameters: [$ref: "#/components/parameters/Event"]
    get:
      operationId: listBlocks
      tags: [operator]
      security: [operator: []]
      summary: List blocked seats, with the reasons
      parameters:
        - {name: after, in: query, schema: {$ref: "#/components/schemas/Decimal"}}
      responses:
        "200":
          description: Pass `next` as `after` to go on. An empty page is the end.
          content:
            application/json:
              schema:
                allOf: [$ref: "#/components/schemas/Answer"]
                required: [blocks, pools]
                properties:
                  pools:
                    type: array
                    description: All that are blocked, on every page
                    items:
                      type: object
                      required: [pool, reason]
                      properties:
                        pool: {type: string}
                        reason: {type: string}
                  blocks:
                    type: array
                    items:
                      allOf: [$ref: "#/components/schemas/SeatRuns"]
                      required: [reason]
                      properties:
                        reason: {type: string}
                  next: {$ref: "#/components/schemas/Decimal"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/events/{event}/pause:
    parameters: [$ref: "#/components/parameters/Event"]
    post:
      operationId: pauseSale
      tags: [operator]
      security: [operator: []]
      summary: Stop new holds
      parameters: [$ref: "#/components/parameters/Key"]
      requestBody: {$ref: "#/components/requestBodies/PayloadOnly"}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/events/{event}/resume:
    parameters: [$ref: "#/components/parameters/Event"]
    post:
      operationId: resumeSale
      tags: [operator]
      security: [operator: []]
      summary: Allow new holds again
      parameters: [$ref: "#/components/parameters/Key"]
      requestBody: {$ref: "#/components/requestBodies/PayloadOnly"}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/events/{event}/freeze:
    parameters: [$ref: "#/components/parameters/Event"]
    post:
      operationId: freezeHolds
      tags: [operator]
      security: [operator: []]
      summary: Stop the event's holds from ageing, as while payments are down
      description: It covers the whole of a series. New holds and offers are still made, unless you pause too.
      parameters: [$ref: "#/components/parameters/Key"]
      requestBody: {$ref: "#/components/requestBodies/PayloadOnly"}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: getFreeze
      tags: [reads]
      summary: See whether the event's holds are frozen
      responses:
        "200":
          description: While they are, none expires
          content:
            application/json:
              schema:
                allOf: [$ref: "#/components/schemas/Answer"]
                required: [frozen]
                properties:
                  frozen: {type: boolean}
        default: {$ref: "#/components/responses/Problem"}

  /v1/events/{event}/thaw:
    parameters: [$ref: "#/components/parameters/Event"]
    post:
      operationId: thawHolds
      tags: [operator]
      security: [operator: []]
      summary: Let holds age again, each with the time that it had left
      parameters: [$ref: "#/components/parameters/Key"]
      requestBody: {$ref: "#/components/requestBodies/PayloadOnly"}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/events/{event}/set-waiting-list:
    parameters: [$ref: "#/components/parameters/Event"]
    post:
      operationId: setWaitingList
      tags: [operator]
      security: [operator: []]
      summary: Give the event a waiting list, for good, or change its cap on offers
      parameters: [$ref: "#/components/parameters/Key"]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                max_offers: {type: integer, minimum: 0, description: That may be live at once. 0 is no cap. Without it the cap stays}
                payload: {$ref: "#/components/schemas/Payload"}
                payload_base64: {$ref: "#/components/schemas/PayloadBase64"}
      responses:
        "200": {$ref: "#/components/responses/WaitingList"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/events/{event}/entries:
    parameters: [$ref: "#/components/parameters/Event"]
    get:
      operationId: exportEntries
      tags: [operator]
      security: [operator: []]
      summary: Export the waiting list, in the order in which buyers first joined
      parameters:
        - {name: after, in: query, schema: {$ref: "#/components/schemas/Decimal"}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000}}
      responses:
        "200":
          description: Pass `next` as `after` to go on. An empty page is the end.
          content:
            application/json:
              schema:
                allOf: [$ref: "#/components/schemas/Answer"]
                required: [entries, next]
                properties:
                  entries: {type: array, items: {$ref: "#/components/schemas/Entry"}}
                  next: {$ref: "#/components/schemas/Decimal"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/events/{event}/seat:
    parameters: [$ref: "#/components/parameters/Event"]
    get:
      operationId: getSeat
      tags: [operator]
      security: [operator: []]
      summary: See which hold or order has a seat
      parameters:
        - {name: section, in: query, required: true, schema: {type: string}}
        - {name: row, in: query, required: true, schema: {type: string}}
        - {name: seat, in: query, required: true, schema: {type: string}}
      responses:
        "200":
          description: A held seat has a buyer and a hold, and a sold one a buyer and an order
          content:
            application/json:
              schema:
                allOf: [$ref: "#/components/schemas/Answer"]
                required: [section, row, seat, state]
                properties:
                  section: {type: string}
                  row: {type: string}
                  seat: {type: string}
                  state: {type: string, enum: [free, held, sold, blocked]}
                  buyer: {$ref: "#/components/schemas/Decimal"}
                  hold: {$ref: "#/components/schemas/HoldId"}
                  in_package: {type: boolean, description: The hold is then the series'}
                  expires_at: {$ref: "#/components/schemas/Expiry"}
                  order: {$ref: "#/components/schemas/OrderId"}
                  reference: {type: string}
        default: {$ref: "#/components/responses/Problem"}

  /v1/events/{event}/cancel:
    parameters: [$ref: "#/components/parameters/Event"]
    post:
      operationId: cancelEvent
      tags: [operator]
      security: [operator: []]
      summary: End the sale for good, release every hold and refund every order
      description: >
        The answer sums up what this call refunded. A series is cancelled date by date.
      parameters: [$ref: "#/components/parameters/Key"]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [event]
              additionalProperties: false
              properties:
                event:
                  $ref: "#/components/schemas/EventId"
                  description: The ID of the event that the path names, so that no slip cancels one
                payload: {$ref: "#/components/schemas/Payload"}
                payload_base64: {$ref: "#/components/schemas/PayloadBase64"}
      responses:
        "200":
          description: What this request freed
          content:
            application/json:
              schema:
                allOf: [$ref: "#/components/schemas/Answer"]
                required: [places, amount]
                properties:
                  places: {type: integer}
                  amount: {$ref: "#/components/schemas/Money"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/events/{event}/archive:
    parameters: [$ref: "#/components/parameters/Event"]
    post:
      operationId: archiveEvent
      tags: [operator]
      security: [operator: []]
      summary: Delete the event's seats, orders and stored answers for good
      description: >
        Pause the sale, let its holds end, and export the orders first. It is safe to repeat, and
        needs no key.
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                seen:
                  $ref: "#/components/schemas/Seen"
                  description: From the last page of your export. Leave it out if there are no orders.
                discard_payloads:
                  type: boolean
                  default: false
                  description: Even if that export left out payloads
                force:
                  type: boolean
                  default: false
                  description: Even while it sells, and without `seen` even if it has orders
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/events/{event}/orders:
    parameters: [$ref: "#/components/parameters/Event"]
    get:
      operationId: exportOrders
      tags: [operator]
      security: [operator: []]
      summary: Export orders, oldest first
      parameters:
        - {name: after, in: query, schema: {$ref: "#/components/schemas/OrderId"}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 256}}
        - {name: payloads, in: query, schema: {type: boolean, default: false}}
        - {name: seen, in: query, schema: {$ref: "#/components/schemas/Seen"}}
      responses:
        "200":
          description: Pass `next` as `after`, and `seen` as it is, to go on. An empty page is the end.
          content:
            application/json:
              schema:
                allOf: [$ref: "#/components/schemas/Answer"]
                required: [orders, seen]
                properties:
                  seen: {$ref: "#/components/schemas/Seen"}
                  orders: {type: array, items: {$ref: "#/components/schemas/Order"}}
                  next: {$ref: "#/components/schemas/OrderId"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/consumers:
    get:
      operationId: listConsumers
      tags: [operator]
      security: [operator: []]
      summary: List the consumers of the feed of orders, and how far each is behind
      responses:
        "200":
          description: Oldest first
          content:
            application/json:
              schema:
                allOf: [$ref: "#/components/schemas/Answer"]
                required: [consumers, unread_groups]
                properties:
                  consumers:
                    type: array
                    items:
                      type: object
                      required: [name, unread_records]
                      properties:
                        name: {type: string}
                        unread_records: {type: integer, description: Those that it has not acknowledged}
                        oldest_unread: {$ref: "#/components/schemas/Time", description: The time of the oldest of those}
                  unread_groups:
                    type: array
                    description: These did not answer, so their records are not counted
                    items: {type: integer}
        default: {$ref: "#/components/responses/Problem"}

  /v1/consumers/{consumer}:
    parameters: [$ref: "#/components/parameters/Consumer"]
    post:
      operationId: addConsumer
      tags: [operator]
      security: [operator: []]
      summary: Add a consumer, for which archiving then waits
      description: There can be 32. Adding one again changes nothing.
      parameters: [$ref: "#/components/parameters/Key"]
      requestBody: {$ref: "#/components/requestBodies/PayloadOnly"}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/consumers/{consumer}/drop:
    parameters: [$ref: "#/components/parameters/Consumer"]
    post:
      operationId: dropConsumer
      tags: [operator]
      security: [operator: []]
      summary: Forget a consumer, and how far it has read
      parameters: [$ref: "#/components/parameters/Key"]
      requestBody: {$ref: "#/components/requestBodies/PayloadOnly"}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/consumers/{consumer}/feed:
    parameters: [$ref: "#/components/parameters/Consumer"]
    get:
      operationId: readFeed
      tags: [operator]
      security: [operator: []]
      summary: Read records of all events' orders that the consumer has not acknowledged
      parameters:
        - name: limit
          in: query
          description: Of records from each group
          schema: {type: integer, minimum: 1, maximum: 1000, default: 256}
      responses:
        "200":
          description: Store the records, and then acknowledge the receipt
          content:
            application/json:
              schema:
                allOf: [$ref: "#/components/schemas/Answer"]
                required: [records, unread_groups, receipt]
                properties:
                  records: {type: array, items: {$ref: "#/components/schemas/FeedRecord"}}
                  unread_groups:
                    type: array
                    description: These gave no page, so their records come later
                    items: {type: integer}
                  receipt: {type: string}
        default: {$ref: "#/components/responses/Problem"}

  /v1/consumers/{consumer}/acknowledge:
    parameters: [$ref: "#/components/parameters/Consumer"]
    post:
      operationId: acknowledgeFeed
      tags: [operator]
      security: [operator: []]
      summary: Say that the consumer has stored a page
      description: It is safe to repeat, and needs no key.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [receipt]
              additionalProperties: false
              properties:
                receipt: {type: string}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/cluster:
    get:
      operationId: getCluster
      tags: [operator]
      security: [operator: []]
      summary: Read each replica's role and counters
      responses:
        "200":
          description: Not a read of the log, so it works without a majority
          content:
            application/json:
              schema:
                type: object
                required: [time, groups]
                properties:
                  time: {$ref: "#/components/schemas/Time"}
                  warning: {type: string, description: Why the gateway has not taken its cluster file as it now stands}
                  groups:
                    type: array
                    items:
                      type: object
                      required: [group, leader, replicas]
                      properties:
                        group: {type: integer}
                        leader: {type: [integer, "null"]}
                        state:
                          type: string
                          enum: [waiting, open, draining, retiring, closed, retired]
                          description: This and the load come from the leader. A retired group has only this
                        events: {type: integer}
                        leaving: {type: integer, description: Events that are moving to other groups}
                        requests_per_s: {type: integer}
                        bytes_per_s: {type: integer}
                        hottest:
                          type: array
                          description: Up to ten events, busiest first
                          items:
                            type: object
                            required: [event, requests_per_s, bytes_per_s, pinned]
                            properties:
                              event: {type: string}
                              requests_per_s: {type: integer}
                              bytes_per_s: {type: integer}
                              pinned: {type: boolean}
                              moving_to: {type: integer}
                              waiting: {type: integer, description: "The length of its waiting list, or of all its dates' lists"}
                        frozen: {type: array, items: {type: string}, description: Up to ten events whose holds are frozen}
                        replicas: {type: array, items: {$ref: "#/components/schemas/Replica"}}
        default: {$ref: "#/components/responses/Problem"}

  /metrics:
    get:
      operationId: getMetrics
      tags: [reads]
      summary: This gateway's counts and waits, for Prometheus
      responses:
        "200":
          description: In the text format, version 0.0.4
          content: {"text/plain; version=0.0.4; charset=utf-8": {schema: {type: string}}}
        default: {$ref: "#/components/responses/Problem"}

  /healthz:
    get:
      operationId: getHealth
      tags: [reads]
      security: []
      summary: Check that the gateway itself is alive
      responses:
        "200":
          description: It says nothing about the cluster
          content:
            application/json:
              schema:
                type: object
                required: [status]
                properties:
                  status: {type: string, enum: [ok]}
        default: {$ref: "#/components/responses/Problem"}

  /readyz:
    get:
      operationId: getReadiness
      tags: [reads]
      security: []
      summary: See which groups the gateway cannot reach
      description: If it reaches none, the answer is a 503 with the code `unreachable`.
      parameters:
        - {name: all, in: query, schema: {type: boolean}, description: Give 503 unless it reaches every group}
      responses:
        "200":
          description: It reaches a group that has a leader
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Readiness"}
        default: {$ref: "#/components/responses/Problem"}

components:
  securitySchemes:
    sale: {type: http, scheme: bearer, description: 'A token of sale.token. Outside its scopes, it gets 403'}
    operator: {type: http, scheme: bearer, description: 'A token of operator.token. Outside its scopes, it gets 403'}

  parameters:
    Event:
      name: event
      in: path
      required: true
      description: >
        The event's name or ID. If an archived event had the name before, archiving and cancelling need the ID, and so
        does any request with a key, a cursor or an order's number.
      schema: {type: string}
    Buyer: {name: buyer, in: path, required: true, schema: {$ref: "#/components/schemas/Decimal"}}
    Channel: {name: channel, in: path, required: true, schema: {type: string, maxLength: 64}}
    Consumer: {name: consumer, in: path, required: true, schema: {type: string, pattern: "^[a-z0-9_-]{1,64}$"}}
    Hold: {name: hold, in: path, required: true, schema: {$ref: "#/components/schemas/HoldId"}}
    Order: {name: order, in: path, required: true, schema: {$ref: "#/components/schemas/OrderId"}}
    Key:
      name: Idempotency-Key
      in: header
      description: >
        Unique within the event, and remembered until the event is archived. The cheapest to store
        is `tessera:CLIENT:COUNTER`, with 32 random lowercase hex digits and a count from 1.
      schema: {type: string, minLength: 1, maxLength: 255}
    DryRun:
      name: dry_run
      in: query
      description: Check the manifest and change nothing
      schema: {type: boolean, default: false}
    OnlyNew:
      name: only_new
      in: query
      description: The manifest has none of the event's seats. It needs `dry_run`, or `confirm`.
      schema: {type: boolean, default: false}
    Confirm:
      name: confirm
      in: query
      description: >
        The `confirmation` of a dry run with `only_new`, which it implies. It holds for that
        manifest, until the event gains places.
      schema: {$ref: "#/components/schemas/Decimal"}

  requestBodies:
    PayloadOnly:
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            properties:
              payload: {$ref: "#/components/schemas/Payload"}
              payload_base64: {$ref: "#/components/schemas/PayloadBase64"}
    Part:
      description: Without `seats` and `standing`, as in `{}`, all of it
      required: true
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            properties:
              seats: {$ref: "#/components/schemas/SeatLabels"}
              standing: {$ref: "#/components/schemas/StandingCount"}
              payload: {$ref: "#/components/schemas/Payload"}
              payload_base64: {$ref: "#/components/schemas/PayloadBase64"}

  responses:
    Done:
      description: Done
      content: {application/json: {schema: {$ref: "#/components/schemas/Answer"}}}
    Order:
      description: The order, with its payload
      content:
        application/json:
          schema:
            allOf: [$ref: "#/components/schemas/Answer", $ref: "#/components/schemas/Order"]
    Entry:
      description: The buyer's entry
      content:
        application/json:
          schema:
            allOf: [$ref: "#/components/schemas/Answer", $ref: "#/components/schemas/Entry"]
    WaitingList:
      description: The list
      content:
        application/json:
          schema:
            allOf: [$ref: "#/components/schemas/Answer"]
            required: [entries, waiting, offers, live_offers, max_offers, cursor, commitment]
            properties:
              entries: {type: integer, description: Buyers who have ever joined}
              waiting: {type: integer}
              offers: {type: integer, description: Ever made}
              live_offers: {type: integer}
              max_offers: {type: integer, description: 0 is no cap}
              cursor: {$ref: "#/components/schemas/Decimal", description: The last offer's}
              commitment: {type: string, description: The SHA-256 of the secret}
              secret: {type: string, description: It decides the draw. Absent until then}
    Covered:
      description: Done. A block of free `seats` alone has no counts.
      content:
        application/json:
          schema:
            allOf: [$ref: "#/components/schemas/Answer"]
            properties:
              places: {type: integer, description: How many it covers}
              taken: {type: integer, description: How many of those are held or sold}
    Added:
      description: What was added, or for a dry run the difference
      content:
        application/json:
          schema:
            oneOf:
              - $ref: "#/components/schemas/Amended"
              - type: object
                required: [dry_run, added_seats, added_standing, rows, pools, ignored_columns]
                properties:
                  event: {$ref: "#/components/schemas/EventId"}
                  dry_run: {type: boolean}
                  added_seats: {type: integer}
                  added_standing: {type: integer}
                  seats_already_there: {type: integer}
                  of_which_listed_otherwise:
                    type: integer
                    description: With another tier, price or channel. They stay as they are.
                  confirmation:
                    $ref: "#/components/schemas/Decimal"
                    description: With `only_new`. Give it as `confirm`, once you have read the rows.
                  rows:
                    type: array
                    description: The first 1,000 runs of new seats
                    items:
                      type: object
                      properties:
                        section: {type: string}
                        row: {type: string}
                        first: {type: string}
                        last: {type: string}
                        count: {type: integer}
                        tier: {type: string}
                        price: {$ref: "#/components/schemas/Money"}
                  pools:
                    type: array
                    items:
                      type: object
                      properties:
                        name: {type: string}
                        before: {type: integer}
                        capacity: {type: integer}
                        tier: {type: string}
                        price: {$ref: "#/components/schemas/Money"}
                  channels: {$ref: "#/components/schemas/ChannelSummaries"}
                  ignored_columns: {type: array, items: {type: string}}
                  ignored_lines: {type: array, items: {type: integer}, description: Above the header}
    Created:
      description: The event is ready to sell
      content:
        application/json:
          schema:
            allOf: [$ref: "#/components/schemas/Answer", $ref: "#/components/schemas/Event"]
    DryRun:
      description: A dry run found no errors
      content:
        application/json:
          schema:
            type: object
            required: [name, sections, seats, standing, tiers, ignored_columns]
            properties:
              name: {type: string}
              sections: {type: integer}
              seats: {type: integer}
              standing: {type: integer}
              tiers: {type: array, items: {$ref: "#/components/schemas/Tier"}}
              decimals: {type: integer}
              decimals_assumed: {type: boolean}
              channels: {$ref: "#/components/schemas/ChannelSummaries"}
              ignored_columns: {type: array, items: {type: string}}
              ignored_lines: {type: array, items: {type: integer}, description: Above the header}
    Problem:
      description: An error, as in RFC 9457
      headers:
        Retry-After: {description: With 429 and 504, schema: {type: integer}}
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}

  schemas:
    Readiness:
      type: object
      required: [status, unreachable]
      properties:
        status: {type: string, enum: [ok, degraded]}
        unreachable:
          type: array
          description: The groups in which no replica that hears a leader has answered for 4 s
          items:
            type: object
            required: [group, reason]
            properties:
              group: {type: integer}
              reason: {type: string}
    Decimal: {type: string, pattern: "^[0-9]{1,20}$", description: A number below 2^64}
    EventId:
      type: string
      pattern: "^evt_[0-9]+$"
      description: Store it as text, since the number of a series or a date passes 2^63
    DateName:
      type: string
      description: >-
        The name that `event` had within the last second. Only reads of one series, hold or order have
        it, and they may lack it while group 0 is down.
    HoldId:
      type: string
      pattern: "^hold_[0-9a-f]{16}$"
      description: It can't be guessed. Whoever has it can buy or release the hold.
    Seen:
      type: string
      pattern: "^[0-9]+$"
      description: Stands for the orders as the pages of an export have shown them so far
    OrderId: {type: string, pattern: "^ord_[0-9]+$"}
    Time: {type: string, format: date-time}
    Expiry:
      type: string
      format: date-time
      description: >-
        The hold's earliest end. It ends later by any outage of over 5 s, and by any time for which a
        move or an operator has frozen it. A step of the cluster's clocks by over 5 s takes this time along.
    TimeOrNone:
      description: With `none` an event has no such limit, and a channel has the event's
      anyOf: [$ref: "#/components/schemas/Time", {type: string, enum: [none]}]
    Revision: {type: integer, description: Rises with each change of the event's manifest}
    SaleState: {type: string, enum: [open, not_open, closed, paused, cancelled]}
    Money: {type: integer, format: int64, minimum: 0, description: In minor units}
    Payload:
      type: string
      description: Up to 16 KiB of your own text. A purchase's is kept with its order.
    PayloadBase64: {type: string, contentEncoding: base64, description: The payload as any bytes}

    BatchItem:
      type: object
      required: [path]
      additionalProperties: false
      properties:
        method: {type: string, enum: [GET, POST], default: POST}
        path: {type: string, description: With the query if there is one}
        key: {type: string, minLength: 1, maxLength: 255, description: As `Idempotency-Key`}
        first: {type: boolean, default: false, description: As `Tessera-First-Try`}
        body: {type: object}
    BatchAnswer:
      type: object
      required: [item, status, body]
      properties:
        item: {type: integer, description: "The number of the item's line, from 0"}
        status: {type: integer}
        group: {type: integer, description: As `Tessera-Group`}
        cluster: {type: string, description: As `Tessera-Cluster`}
        retry_after: {type: integer, description: As `Retry-After`}
        body: {type: object, description: "The operation's answer, or a problem"}

    Answer:
      type: object
      required: [position, time]
      properties:
        event: {$ref: "#/components/schemas/EventId"}
        series: {$ref: "#/components/schemas/EventId", description: If the event is a date}
        position:
          $ref: "#/components/schemas/Decimal"
          description: The request's place in the log. It orders all the requests of an event.
        time:
          $ref: "#/components/schemas/Time"
          description: The log's time, by which holds expire

    Problem:
      type: object
      required: [type, title, status, code, outcome]
      properties:
        type: {type: string, format: uri}
        title: {type: string}
        status: {type: integer}
        detail: {type: string}
        code:
          type: string
          enum: [invalid, forbidden, id_reused, unknown_event, event_archived, name_taken,
                 event_exists, unknown_seat, not_open, closed, paused, conflict, sold_out,
                 no_adjacent, over_limit, unknown_hold, expired, released, already_purchased,
                 not_in_hold, reference_taken, unknown_order, not_in_order, cursor_too_old,
                 no_seats, order_refunded, placed_otherwise, sale_open, holds_live, orders_unseen,
                 unknown_channel, mismatch, too_many, name_reused, group_closed, payloads_unseen,
                 not_in_series, over_series_limit, other_venue, dates_live, other_buyer,
                 cancelled,
                 unknown_consumer, feed_unread,
                 no_waiting_list, not_joined, already_joined, list_full, others_waiting,
                 invalid_manifest, unauthorized, no_such_path, wrong_method, malformed_http,
                 head_too_large, body_too_large, too_slow, too_many_connections, overloaded,
                 payload_damaged,
                 length_required, timed_out, unreachable, internal_error]
        outcome:
          type: string
          enum: [not_done, unknown]
          description: After `unknown`, retry with the same key to find out
        event: {$ref: "#/components/schemas/EventId"}
        series: {$ref: "#/components/schemas/EventId", description: If the event is a date}
        position: {$ref: "#/components/schemas/Decimal"}
        time: {$ref: "#/components/schemas/Time"}
        order: {$ref: "#/components/schemas/OrderId", description: For `order_refunded`}
        part: {$ref: "#/components/schemas/EventId", description: The date that a package was refused for}
        seats:
          type: array
          description: For `conflict`, every named seat that was not available
          items: {$ref: "#/components/schemas/Seat"}
        may_return: {type: integer, description: "For `sold_out`, how many of the places asked for are only held. Absent if none"}
        consumer: {type: string, description: For `feed_unread`}
        seats_not_listed:
          type: integer
          description: For `mismatch`, how many of the event's seats a whole venue lacks
        rows_not_listed:
          type: array
          description: The first 1,000 runs of those seats
          items:
            type: object
            required: [section, row, first, last, count]
            properties:
              section: {type: string}
              row: {type: string}
              first: {type: string}
              last: {type: string}
              count: {type: integer}
        pools_not_listed: {type: array, items: {type: string}}
        errors:
          type: array
          description: For `invalid_manifest`, and a dry run's `mismatch`
          items:
            type: object
            required: [message]
            properties:
              line: {type: integer}
              message: {type: string}

    SeatLabels:
      type: array
      items:
        type: object
        required: [section, row, seat]
        additionalProperties: false
        properties:
          section: {type: string}
          row: {type: string}
          seat: {type: string}
    Best:
      type: object
      required: [count]
      additionalProperties: false
      properties:
        count: {type: integer, minimum: 1, maximum: 62}
        section: {type: string}
        tier: {type: string}
        allow_split: {type: boolean, default: false}
    Tickets:
      type: object
      description: >-
        Places that the order still has. As in a refund, `standing.count` is a running total: all that
        the order is to have had refunded for `give_up`, or to have passed on for `pass_on`.
      additionalProperties: false
      properties:
        seats: {$ref: "#/components/schemas/SeatLabels"}
        standing: {$ref: "#/components/schemas/StandingCount"}
    Version:
      type: integer
      description: Of an order's tickets. A seat's rises whenever it changes hands
    OrderRef:
      type: object
      required: [order, version]
      properties:
        event: {$ref: "#/components/schemas/EventId"}
        name: {$ref: "#/components/schemas/DateName"}
        order: {$ref: "#/components/schemas/OrderId"}
        version: {$ref: "#/components/schemas/Version"}
    OrderChanged:
      allOf: [$ref: "#/components/schemas/Answer"]
      required: [charged, repaid, difference]
      properties:
        charged: {$ref: "#/components/schemas/Money"}
        repaid: {$ref: "#/components/schemas/Money"}
        difference: {type: integer, format: int64, description: To charge. Repay it if it is negative}
        taken: {$ref: "#/components/schemas/OrderRef", description: What the hold became}
        passed: {$ref: "#/components/schemas/OrderRef", description: The new order of `to`}
    Wish:
      type: object
      required: [event]
      additionalProperties: false
      properties:
        event: {type: string, description: A date's name or ID}
        seats: {$ref: "#/components/schemas/SeatLabels"}
        best: {$ref: "#/components/schemas/Best"}
        standing: {$ref: "#/components/schemas/StandingCount"}
        channel: {type: string}
    Parts:
      type: array
      description: Of a package. Each has its places while it is held, and then its order in that date
      items:
        type: object
        required: [event, total]
        properties:
          event: {$ref: "#/components/schemas/EventId"}
          name: {$ref: "#/components/schemas/DateName"}
          order: {$ref: "#/components/schemas/OrderId"}
          seats: {type: array, items: {$ref: "#/components/schemas/Seat"}}
          standing: {$ref: "#/components/schemas/Standing"}
          total: {$ref: "#/components/schemas/Money"}
    Areas:
      type: array
      description: Whole sections or rows
      items:
        type: object
        required: [section]
        additionalProperties: false
        properties:
          section: {type: string}
          row: {type: string}
    Amended:
      allOf: [$ref: "#/components/schemas/Answer"]
      required: [revision, added_seats, added_standing]
      properties:
        revision: {$ref: "#/components/schemas/Revision"}
        added_seats: {type: integer}
        added_standing: {type: integer}
    ChannelSummaries:
      type: array
      items:
        type: object
        required: [name, seats, standing]
        properties:
          name: {type: string}
          seats: {type: integer}
          standing: {type: array, items: {$ref: "#/components/schemas/StandingCount"}}
          opens_at: {$ref: "#/components/schemas/Time"}
          closes_at: {$ref: "#/components/schemas/Time"}
    StandingCount:
      type: object
      required: [pool, count]
      additionalProperties: false
      properties:
        pool: {type: string}
        count: {type: integer}
    Seat:
      type: object
      required: [section, row, seat, tier, price]
      properties:
        section: {type: string}
        row: {type: string}
        seat: {type: string}
        tier: {type: string}
        price: {$ref: "#/components/schemas/Money"}
    Standing:
      type: object
      required: [pool, count, tier, price]
      properties:
        pool: {type: string}
        count: {type: integer}
        tier: {type: string}
        price: {$ref: "#/components/schemas/Money"}
    Places:
      type: object
      required: [seats, total]
      properties:
        seats: {type: array, items: {$ref: "#/components/schemas/Seat"}}
        standing: {$ref: "#/components/schemas/Standing"}
        total: {$ref: "#/components/schemas/Money"}
    SeatRuns:
      type: object
      required: [runs]
      properties:
        runs:
          type: array
          description: Places in the manifest's order, and so in a seat map's `states`, from 0
          items:
            type: object
            required: [first, count]
            properties:
              first: {type: integer}
              count: {type: integer}
        seats:
          type: array
          description: The same seats by label, unless there are more than 256
          items: {$ref: "#/components/schemas/Seat"}

    Held:
      allOf: [$ref: "#/components/schemas/Answer", $ref: "#/components/schemas/Places"]
      required: [hold, expires_at]
      properties:
        hold: {$ref: "#/components/schemas/HoldId"}
        expires_at: {$ref: "#/components/schemas/Expiry"}
    Package:
      allOf: [$ref: "#/components/schemas/Held"]
      required: [parts]
      properties:
        parts: {$ref: "#/components/schemas/Parts"}
    Hold:
      allOf: [$ref: "#/components/schemas/Places"]
      required: [hold, buyer, expires_at]
      properties:
        hold: {$ref: "#/components/schemas/HoldId"}
        buyer: {$ref: "#/components/schemas/Decimal"}
        expires_at: {$ref: "#/components/schemas/Expiry"}
    Wanted:
      type: object
      description: What an entry of a waiting list asks for
      properties:
        best: {$ref: "#/components/schemas/Best"}
        standing: {$ref: "#/components/schemas/StandingCount"}
    InLine:
      type: object
      required: [buyer, state, in_draw, wanted]
      properties:
        buyer: {$ref: "#/components/schemas/Decimal"}
        state:
          type: string
          enum: [waiting, offered, expired, released, purchased, left, over_limit]
          description: At the time of the read. Only `offered` comes with places, `total` and `expires_at`
        in_draw: {type: boolean, description: The buyer joined before the draw}
        wanted: {$ref: "#/components/schemas/Wanted"}
        hold: {$ref: "#/components/schemas/HoldId"}
        seats: {type: array, items: {$ref: "#/components/schemas/Seat"}}
        standing: {$ref: "#/components/schemas/Standing"}
        total: {$ref: "#/components/schemas/Money"}
        expires_at: {$ref: "#/components/schemas/Expiry"}
    Entry:
      allOf: [$ref: "#/components/schemas/InLine"]
      properties:
        place_in_line: {type: integer, description: "From 1, while it waits after the draw. It may be a little too high"}
        order: {$ref: "#/components/schemas/OrderId", description: For `purchased`}
    Offer:
      description: A hold that the waiting list has made
      allOf: [$ref: "#/components/schemas/InLine"]
      required: [cursor, hold]
      properties:
        cursor: {$ref: "#/components/schemas/Decimal", description: It is also the hold's `hold_number` in the changes}
    Purchased:
      allOf: [$ref: "#/components/schemas/Answer"]
      required: [order, total]
      properties:
        parts: {$ref: "#/components/schemas/Parts"}
        order: {$ref: "#/components/schemas/OrderId"}
        total: {$ref: "#/components/schemas/Money"}
        refunded:
          type: object
          description: Only if some of the order has been refunded since
          required: [places, amount]
          properties:
            places: {type: integer}
            amount: {$ref: "#/components/schemas/Money"}
    Order:
      description: Its places and total are as sold. Refunds and changes add to `refunded` and `passed`.
      allOf: [$ref: "#/components/schemas/Places"]
      required: [order, buyer, reference, purchased_at, refunded]
      properties:
        order: {$ref: "#/components/schemas/OrderId"}
        buyer: {$ref: "#/components/schemas/Decimal"}
        reference: {type: string}
        reference_base64: {type: string, description: All of a reference that is not UTF-8}
        purchased_at: {$ref: "#/components/schemas/Time"}
        refunded: {$ref: "#/components/schemas/Places"}
        parts: {$ref: "#/components/schemas/Parts"}
        package: {$ref: "#/components/schemas/OrderId", description: The series' order of which it is a part}
        package_reference: {type: string, description: "That order's reference, if it has one"}
        version: {$ref: "#/components/schemas/Version"}
        passed: {$ref: "#/components/schemas/Places", description: What it has passed on}
        passed_from: {$ref: "#/components/schemas/OrderRef", description: Whose tickets it got. It is then no new sale}
        replaces: {$ref: "#/components/schemas/OrderRef", description: Whose exchange made it}
        payload: {type: string, description: The purchase's payload if it is UTF-8}
        erased: {type: boolean, description: Its payload has been erased}
        payload_base64: {$ref: "#/components/schemas/PayloadBase64"}
    Change:
      description: It names no buyer and no hold ID
      allOf: [$ref: "#/components/schemas/SeatRuns"]
      required: [cursor, kind, time]
      properties:
        cursor: {$ref: "#/components/schemas/Decimal"}
        kind:
          type: string
          enum: [held, extended, released, expired, sold, refunded, blocked, unblocked, paused,
                 resumed, rewound, returned, amended, erased]
        revision:
          $ref: "#/components/schemas/Revision"
          description: For `amended`. Read the manifest and the map again.
        time: {$ref: "#/components/schemas/Time"}
        standing: {$ref: "#/components/schemas/Standing"}
        hold_number:
          $ref: "#/components/schemas/Decimal"
          description: Ties together the changes of one hold
        returned_ms:
          type: integer
          description: Every live hold's deadline is this much later, after an outage, a move, a freeze or a step of the clocks
        rewound_ms:
          type: integer
          description: The clocks were set back this far, and every live hold's deadline with them
        order: {$ref: "#/components/schemas/OrderId"}
        expires_at: {$ref: "#/components/schemas/Expiry"}

    FeedRecord:
      type: object
      description: Its `event` and `id` name it for good, and it never changes
      required: [id, previous, kind]
      properties:
        event:
          $ref: "#/components/schemas/EventId"
          description: Absent for a restore of the cluster, which may have lost whole events
        series: {$ref: "#/components/schemas/EventId", description: If the event is a date}
        id: {$ref: "#/components/schemas/Decimal"}
        previous: {$ref: "#/components/schemas/Decimal", description: "In the same event, or 0"}
        kind:
          type: string
          enum: [purchased, refunded, exchanged, taken, transferred, received, restored]
          description: >-
            A change gives a record for each order that it takes from or makes. `restored` voids the
            event's records between `previous` and `id`, and has no `time` or `order`.
        time: {$ref: "#/components/schemas/Time"}
        order: {$ref: "#/components/schemas/Order", description: "As it was just afterwards, without its payload"}

    Counts:
      type: object
      required: [free, held, sold, blocked]
      properties:
        free: {type: integer}
        held: {type: integer}
        sold: {type: integer}
        blocked: {type: integer}
    NamedCounts:
      type: array
      items:
        allOf: [$ref: "#/components/schemas/Counts"]
        required: [name]
        properties:
          name: {type: string}

    Event:
      type: object
      required: [event, name, group, expected_demand, archived]
      properties:
        event: {$ref: "#/components/schemas/EventId"}
        name: {type: string}
        group: {type: integer, description: Where it is now. It lags a moment behind a move}
        expected_demand: {type: integer}
        archived: {type: boolean}
        is_series: {type: boolean}
        series: {$ref: "#/components/schemas/EventId", description: Of which it is a date}
    Tier:
      type: object
      required: [name, price]
      additionalProperties: false
      properties:
        name: {type: string}
        price: {$ref: "#/components/schemas/Money"}
    Terms:
      type: object
      additionalProperties: false
      properties:
        max_per_buyer: {type: integer, default: 0, description: 0 is no limit}
        hold_ms: {type: integer, default: 900000}
        max_hold_ms:
          type: integer
          description: The cap on extensions, from a hold's creation. Twice `hold_ms` if absent.
        opens_at: {$ref: "#/components/schemas/Time"}
        closes_at: {$ref: "#/components/schemas/Time"}
    Manifest:
      type: object
      required: [tiers]
      additionalProperties: false
      properties:
        tiers: {type: array, items: {$ref: "#/components/schemas/Tier"}}
        sections:
          type: array
          description: Best first. Added seats come last, in further parts with their sections' names.
          items:
            type: object
            required: [name, rows]
            additionalProperties: false
            properties:
              name: {type: string}
              rows:
                type: array
                description: >
                  Best first. Each is an unbroken run of seats in physical order, so a row that an
                  aisle or a change of tier divides is listed once for each part.
                items:
                  type: object
                  required: [label, tier, seats]
                  additionalProperties: false
                  properties:
                    label: {type: string}
                    tier: {type: string}
                    seats: {type: array, items: {type: string}}
        pools:
          type: array
          items:
            type: object
            required: [name, tier, capacity]
            additionalProperties: false
            properties:
              name: {type: string}
              tier: {type: string}
              capacity: {type: integer}
              more:
                type: boolean
                description: It is no total, though it has the name and the size of a section
        decimals:
          type: integer
          minimum: 0
          maximum: 4
          default: 2
          description: The currency's, which says how to show a price. 0 for yen
        decimals_assumed:
          type: boolean
          description: The event was stored without its `decimals`, so 2 is a guess. `amend` states them
        terms: {$ref: "#/components/schemas/Terms"}
        channels:
          type: array
          items:
            type: object
            required: [name]
            additionalProperties: false
            properties:
              name: {type: string}
              runs: {$ref: "#/components/schemas/SeatRuns/properties/runs"}
              standing: {type: array, items: {$ref: "#/components/schemas/StandingCount"}}
              opens_at: {$ref: "#/components/schemas/Time"}
              closes_at: {$ref: "#/components/schemas/Time"}

    Replica:
      type: object
      required: [replica, address, role]
      properties:
        replica: {type: integer}
        address: {type: string}
        role: {type: string, enum: [leader, follower, candidate, learner, down]}
        ready: {type: boolean}
        problem: {type: string, description: "What is wrong with its disk, state, key or clocks"}
        term: {type: integer}
        applied: {type: integer}
        run: {type: string, description: The counters start again when this changes}
        requests: {type: integer, description: Requests applied}
        replies: {type: integer, description: Batches of requests answered}
        shed: {type: integer, description: "About how many calls the group's clients have shed unsent"}
        warnings: {type: array, items: {type: string}, description: A sentence for each thing that is wrong with it}
        commit: {type: integer}
        synced: {type: integer}
        sold: {type: integer, description: "Places in the group's events"}
        held: {type: integer}
        free: {type: integer}
        clock_ms: {type: integer, description: Its Unix time when it gave these counters}
        stopped_us:
          type: integer
          description: About how long its process has stood still under load. This and the next two need format 6
        waits:
          type: array
          description: The calls that it has answered, by the time from their arrival to their answer
          items:
            type: object
            required: [from_us, to_us, calls]
            properties:
              from_us: {type: integer}
              to_us: {type: integer}
              calls: {type: integer}
        stages:
          type: array
          description: Where its batches have waited
          items:
            type: object
            required: [stage, sum_us]
            properties:
              stage: {type: string}
              sum_us: {type: integer}
