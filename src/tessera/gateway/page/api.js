// The gateway's API as the page uses it, and the little that the page's parts share.

const kTries = 4;

export class Problem extends Error {
  constructor(body) {
    super(body.detail ?? body.title);
    this.body = body;
  }
}

/** @type {(id: string) => any} */
export const $ = (id) => document.getElementById(id);
export const sleep = (ms) => new Promise((done) => setTimeout(done, ms));
export const count = (number) => Math.round(number).toLocaleString('en');
// Prices are in minor units, and a manifest names no currency.
export const money = (minor) => (minor / 100).toLocaleString('en', {minimumFractionDigits: 2});
export const randomId = () => crypto.getRandomValues(new BigUint64Array(1))[0].toString();

// Strings become text nodes, so a label is never read as markup.
export function element(tag, className, ...children) {
  const made = document.createElement(tag);
  made.className = className;
  made.append(...children);
  return made;
}

async function send(path, options) {
  const Authorization = `Bearer ${sessionStorage.getItem('token')}`;
  const response = await fetch(`v1/${path}`, {...options, headers: {...options.headers, Authorization}});
  if (!response.ok) throw new Problem(await response.json());
  return response;
}

export async function get(path, signal) {
  return (await send(path, {signal})).json();
}

// Retries under one key until the outcome is known.
export async function post(path, body) {
  const headers = {'Content-Type': 'application/json', 'Idempotency-Key': randomId() + randomId()};
  for (let tries = 1; ; tries++) {
    try {
      return await (await send(path, {method: 'POST', headers, body: JSON.stringify(body)})).json();
    } catch (error) {
      if (error.body?.outcome === 'not_done' || tries === kTries) throw error;
      await sleep(1000);
    }
  }
}

// Yields batches of changes. EventSource can't send a token, so this reads the stream itself.
export async function* changes(path, cursor, signal) {
  const response = await send(`${path}/changes/stream`, {headers: {'Last-Event-ID': cursor}, signal});
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  try {
    for (let rest = '', piece; !(piece = await reader.read()).done;) {
      const lines = (rest + piece.value).split('\n');
      rest = lines.pop();
      const batch = lines.filter((line) => line.startsWith('data: ')).map((line) => JSON.parse(line.slice(6)));
      if (batch.at(-1)?.code) throw new Problem(batch.at(-1));
      yield batch;
    }
  } finally {
    reader.cancel().catch(() => {});
  }
}
