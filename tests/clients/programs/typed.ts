// It is only compiled. Each marked line must be an error.
import {Client, LiveMap} from 'tessera-client';

export async function sell(client: Client): Promise<LiveMap | string> {
  const {event} = await client.importEvent({name: 'gala', csv: '', prices: {full: 100}});
  const held = await client.createHold(event, {buyer: 2n ** 63n, best: {count: 2}});
  // @ts-expect-error
  await client.createHold(event, {best: {count: 2}});
  // @ts-expect-error
  await client.refundOrder(event, 'ord_1', {seat: []});
  // @ts-expect-error
  await client.refundOrder(event, 'ord_1');
  // @ts-expect-error
  await client.cancelEvent(event);
  // @ts-expect-error
  held.position * 2;
  for await (const map of client.followSeatMap(event)) return map;
  return held.seats[0].row;
}
