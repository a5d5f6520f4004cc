"""It is only checked. Each marked line must be an error."""

import tessera


async def sell(client: tessera.Client, async_client: tessera.AsyncClient) -> str:
    event = client.import_event(name="gala", csv=b"", prices={"full": 100})["event"]
    held: tessera.api.Held = await async_client.create_hold(event, buyer=7, best={"count": 2})
    client.create_hold(event, best={"count": 2})  # type: ignore[call-arg]
    client.refund_order(event, "ord_1", seats=None)  # type: ignore[arg-type]
    await client.get_seat_map(event)  # type: ignore[misc]
    async for live in async_client.follow_seat_map(event):
        return live["states"]
    return held["seats"][0]["row"]
