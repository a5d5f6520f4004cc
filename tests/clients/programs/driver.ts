// As driver.py, in TypeScript. A bigint travels as a string that ends in "n", and comes back as a number.
import {Client, TesseraError} from 'tessera-client';

declare const process: {argv: string[]; stdin: unknown};
declare const require: (name: 'node:readline') => {createInterface(from: object): AsyncIterable<string>};

const {gateways, token, timeout = 20, overload_retries, ca} = JSON.parse(process.argv[2]);
const client: any = new Client({gateways, token, timeoutMs: timeout * 1000, overloadRetries: overload_retries, ca});
let feed: AsyncGenerator;

async function run([name, places, {timeout, ...fields}]: [string, unknown[], any]): Promise<object> {
  try {
    if (name === 'next') return {outcome: 'done', ...(await feed.next()).value};
    const result = client[name](...places, {...fields, timeoutMs: timeout && timeout * 1000});
    if (name.startsWith('follow')) feed = result;
    const answer = await result;
    return {outcome: 'done', ...typeof answer === 'string' ? {text: answer} : answer};
  } catch (error) {
    if (!(error instanceof TesseraError)) throw error;
    return {...error.problem, outcome: error.outcome, key: error.key ?? null};
  }
}

function revive(_: string, value: unknown): unknown {
  if (value === '()') return () => undefined;
  return typeof value === 'string' && /^\d+n$/.test(value) ? BigInt(value.slice(0, -1)) : value;
}

async function main(): Promise<void> {
  for await (const line of require('node:readline').createInterface({input: process.stdin})) {
    const calls = JSON.parse(line, revive);
    const text = JSON.stringify(await Promise.all(calls.map(run)), (_, value) => typeof value === 'bigint' ? `${value}n` : value);
    console.log(text.replace(/"(-?\d+)n"/g, '$1'));
  }
  await client.close();
}

main();
