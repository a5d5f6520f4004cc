// As load.py, in TypeScript.
import {Client} from 'tessera-client';

declare const process: {
  argv: string[];
  cpuUsage(since?: object): {user: number; system: number};
  stdin: {on(event: 'end', run: () => void): {resume(): void}};
};

const {gateways, token, events, callers} = JSON.parse(process.argv[2]);
const client = new Client({gateways, token});
const noise = Array.from({length: 1 << 16}, () => Math.random().toString(36).slice(2)).join('');
const tally = {calls: 0, sold: 0, failed: 0, errors: [] as string[], slowest_s: 0};
const soldSeats = new Map<string, Uint8Array>(events.map((event: string) => [event, new Uint8Array(1 << 18)]));
let stopped = false;

function payload(): string {
  const at = Math.floor(Math.random() * (noise.length - 1000));
  return noise.slice(at, at + 1000);
}

function expect(condition: boolean, answer: object): void {
  if (!condition) throw new Error(`wrong answer: ${JSON.stringify(answer)}`);
}

async function visit(event: string, buyer: number, buys: boolean): Promise<void> {
  const held = await client.createHold(event, {buyer, best: {count: 1}, payload: payload()});
  expect(held.event === event && held.seats.length === 1 && held.total === held.seats[0].price, held);
  const [sold, seat] = [soldSeats.get(event)!, Number(held.seats[0].row) * 64 + Number(held.seats[0].seat)];
  expect(sold[seat] === 0, held);
  if (buys) {
    const order = await client.purchaseHold(event, held.hold, {payload: payload()});
    expect(order.event === event && order.total === held.total && sold[seat] === 0, order);
    sold[seat] = 1;
    tally.sold++;
  } else {
    const released = await client.releaseHold(event, held.hold, {all: true, payload: payload()});
    expect(released.event === event && BigInt(released.position) > BigInt(held.position), released);
  }
  tally.calls += 2;
}

async function caller(buyer: number): Promise<void> {
  for (let round = buyer; !stopped; round++) {
    const start = performance.now();
    try {
      await visit(events[buyer % events.length], buyer, round % 8 === 0);
    } catch (error) {
      if (tally.failed++ < 5) tally.errors.push(String(error));
    }
    tally.slowest_s = Math.max(tally.slowest_s, (performance.now() - start) / 1000);
  }
}

process.stdin.on('end', () => stopped = true).resume();
const [start, before] = [performance.now(), process.cpuUsage()];
Promise.all(Array.from({length: callers}, (_, at) => caller(at + 1))).then(() => {
  const {user, system} = process.cpuUsage(before);
  console.log(JSON.stringify({...tally, wall_s: (performance.now() - start) / 1000, cpu_s: (user + system) / 1e6}));
});
