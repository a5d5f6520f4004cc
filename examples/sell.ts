// Holds and buys the best two seats of an event. Needs TESSERA_URL and TESSERA_SALE_TOKEN.
//
//   tsc --strict --target es2022 --moduleResolution node sell.ts && node sell.js EVENT

// In a project, @types/node declares these.
declare const process: {argv: string[]; env: Record<string, string>};
declare const require: (name: 'node:crypto') => {randomUUID(): string};

interface Seat {section: string; row: string; seat: string}
interface Held {hold: string; seats: Seat[]; expires_at: string}
interface Purchased {order: string; total: number}
interface Problem {code: string; title: string; outcome: 'not_done' | 'unknown'}

// The write certainly did not happen.
class Refused extends Error {}

// Retries under one key until the outcome is known, so it takes effect at most once.
async function write<Answer>(path: string, body: object): Promise<Answer> {
  const key = require('node:crypto').randomUUID();
  let last: unknown;
  for (let tries = 0; tries < 5; tries++) {
    try {
      const response = await fetch(`${process.env.TESSERA_URL}/v1/${path}`, {
        method: 'POST',
        headers: {
          'Authorization': `Bearer ${process.env.TESSERA_SALE_TOKEN}`,
          'Content-Type': 'application/json',
          'Idempotency-Key': key,
        },
        body: JSON.stringify(body),
      });
      if (response.ok) return await response.json();
      const problem: Problem = await response.json();
      if (problem.outcome === 'not_done') throw new Refused(problem.code);
      last = problem.title;
    } catch (error) {
      if (error instanceof Refused) throw error;
      last = error;
    }
    await new Promise((wake) => setTimeout(wake, 1000));
  }
  throw new Error(`outcome unknown; retry later with the key ${key}: ${last}`);
}

async function main(): Promise<void> {
  const holds = `events/${encodeURIComponent(process.argv[2])}/holds`;
  const held = await write<Held>(holds, {buyer: '44', best: {count: 2}});
  for (const {section, row, seat} of held.seats) {
    console.log(`held ${section}, row ${row}, seat ${seat}`);
  }
  const order = await write<Purchased>(`${holds}/${held.hold}/purchase`, {payload: 'Alan Turing'});
  console.log(`bought ${order.order} for ${order.total}`);
}

main();
