// Holds and buys the best two seats of an event. Needs TESSERA_URL and TESSERA_SALE_TOKEN.
//
//   npm install "$(npm pack --silent /usr/share/tessera/clients/typescript)"
//   tsc --strict --target es2022 --module commonjs sell.ts && node sell.js EVENT
import {Client, NotDone, Unknown} from 'tessera-client';

// In a project, @types/node declares this.
declare const process: {argv: string[]; env: Record<string, string>; exitCode: number};

const tickets = new Client({gateways: process.env.TESSERA_URL, token: process.env.TESSERA_SALE_TOKEN});

async function sell(event: string): Promise<void> {
  const held = await tickets.createHold(event, {buyer: '44', best: {count: 2}});
  for (const {section, row, seat} of held.seats) {
    console.log(`held ${section}, row ${row}, seat ${seat}`);
  }
  // A key that you can derive again lets you repeat the purchase even after your own crash.
  const order = await tickets.purchaseHold(event, held.hold, {payload: 'Alan Turing', key: `buy-${held.hold}`});
  console.log(`bought ${order.order} for ${order.total}`);
}

sell(process.argv[2]).catch((error) => {
  if (error instanceof NotDone) console.error(`not done: ${error.message}`);
  else if (error instanceof Unknown) console.error(`unknown, so repeat it with the key ${error.key}: ${error.message}`);
  else throw error;
  process.exitCode = 1;
});
