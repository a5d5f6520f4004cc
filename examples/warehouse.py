#!/usr/bin/env python3
"""Keeps a copy of all orders in PostgreSQL. Usage: warehouse.py CONSUMER DATABASE_URL

Run `tessera feed add CONSUMER` first. Needs TESSERA_URL (gateways, parted by spaces),
TESSERA_OPERATOR_TOKEN (with the scopes feed and read), psycopg2 and the client: see
docs/web-clients.md.

It keeps nothing itself, so it can be killed and started again at any moment.
"""

import json
import os
import sys
import time
from typing import Any

import psycopg2
import tessera
from tessera.api import FeedRecord

SCHEMA = """
CREATE TABLE IF NOT EXISTS records (
    event text, id numeric, kind text, time timestamptz, body jsonb, PRIMARY KEY (event, id));
CREATE OR REPLACE VIEW orders AS
    SELECT DISTINCT ON (event, body->>'order') event, body FROM records
    ORDER BY event, body->>'order', id DESC;
"""


def is_lost(tickets: tessera.Client, event: str) -> bool:
    try:
        tickets.get_availability(event)
    except tessera.NotDone as refusal:
        if refusal.code not in ("unknown_event", "event_archived"):
            raise
        return refusal.code == "unknown_event"
    return False


def store(tickets: tessera.Client, sql: Any, record: FeedRecord) -> None:
    if record["kind"] != "restored":
        sql.execute("INSERT INTO records VALUES (%s, %s, %s, %s, %s) ON CONFLICT (event, id) "
                    "DO UPDATE SET body = excluded.body",
                    (record["event"], record["id"], record["kind"], record["time"],
                     json.dumps(storable(record["order"]))))
    elif "event" in record:
        sql.execute("DELETE FROM records WHERE event = %s AND id > %s AND id < %s",
                    (record["event"], record["previous"], record["id"]))
    else:
        sql.execute("SELECT DISTINCT event FROM records")
        lost = [event for (event,) in sql.fetchall() if is_lost(tickets, event)]
        sql.execute("DELETE FROM records WHERE event = ANY(%s)", (lost,))


def storable(value: Any) -> Any:
    """Callers' text may have a zero character, which PostgreSQL refuses."""
    if isinstance(value, dict):
        return {storable(name): storable(field) for name, field in value.items()}
    if isinstance(value, list):
        return [storable(item) for item in value]
    return value.replace("\0", "\ufffd") if isinstance(value, str) else value


def main(consumer: str, database_url: str) -> None:
    database = psycopg2.connect(database_url)
    with database, database.cursor() as sql:
        sql.execute(SCHEMA)
    gateways = os.environ["TESSERA_URL"].split()
    with tessera.Client(gateways, os.environ["TESSERA_OPERATOR_TOKEN"]) as tickets:
        while True:
            try:
                page = tickets.read_feed(consumer)
                if page["unread_groups"]:
                    print(f"groups {page['unread_groups']} are silent", file=sys.stderr)
                if not page["records"]:
                    time.sleep(0.2)
                    continue
                with database, database.cursor() as sql:
                    for record in page["records"]:
                        store(tickets, sql, record)
                # Only after the commit. Until then, the feed gives these records again.
                tickets.acknowledge_feed(consumer, receipt=page["receipt"])
            except (tessera.NotDone, tessera.Unknown) as trouble:
                print(f"will try again: {trouble}", file=sys.stderr)
                time.sleep(1)


if len(sys.argv) != 3:
    sys.exit(__doc__)
main(*sys.argv[1:])
