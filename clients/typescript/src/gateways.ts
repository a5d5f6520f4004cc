// HTTP to one gateway, and the choice among them.
import * as http from 'node:http';
import * as https from 'node:https';
import {gunzipSync} from 'node:zlib';

import {noAnswer, Trouble} from './errors';
import {parse} from './json';

// Below the gateway's 75 s and most balancers' 60 s, so that no request meets a closing connection.
const IDLE_MS = 30_000;
const PROBE_GAP_MS = 1000;
const PROBE_SILENCE_MS = 2000;

export interface Exchange {
  method: string;
  target: string;
  headers?: Record<string, string>;
  /** Gives the body once there is a connection. It throws if nobody waits for the answer any more. */
  begin?: () => string | Uint8Array | undefined;
  /** It fails once the connection has been still for so long. */
  silenceMs: number;
  signal?: AbortSignal;
}

export async function textOf(response: http.IncomingMessage): Promise<string> {
  const pieces = [];
  for await (const piece of response) pieces.push(piece);
  const body = Buffer.concat(pieces);
  return (response.headers['content-encoding'] === 'gzip' ? gunzipSync(body) : body).toString();
}

/** The whole lines of each piece, as it arrives. */
export async function* linesOf(response: http.IncomingMessage): AsyncGenerator<string[]> {
  let rest = '';
  for await (const piece of response.setEncoding('utf8')) {
    const lines = piece.split('\n');
    lines[0] = rest + lines[0];
    rest = lines.pop()!;
    yield lines;
  }
}

/** It throws if the answer is a proxy's, which says nothing about the request's fate. */
export async function problemOf(response: http.IncomingMessage): Promise<Trouble> {
  const text = await textOf(response);
  const problem = response.headers['content-type']?.startsWith('application/problem+json') && parse(text);
  if (problem?.code && problem.outcome) return problem;
  throw new Error(`status ${response.statusCode} with an answer that is not Tessera's`);
}

export class Gateway {
  /** Exchanges under way. */
  busy = 0;
  /** 0 while it works. */
  failedAt = 0;
  private probedAt = 0;
  private readonly url: URL;
  private readonly secure: boolean;
  private readonly agent: http.Agent;

  constructor(url: string, private readonly token: string, ca?: string | Uint8Array) {
    if (!/^\s*https?:\/\//.test(url)) throw new TypeError(`${url} is no http:// or https:// URL`);
    this.url = new URL(url);
    this.secure = this.url.protocol === 'https:';
    this.agent = new (this.secure ? https : http).Agent({keepAlive: true, timeout: IDLE_MS, ca});
  }

  send({method, target, headers, begin, silenceMs, signal}: Exchange): Promise<http.IncomingMessage> {
    return new Promise((resolve, reject) => {
      const request = (this.secure ? https : http).request(this.url, {
        method, signal, agent: this.agent, timeout: silenceMs,
        path: this.url.pathname.replace(/\/$/, '') + target,
        headers: {Authorization: `Bearer ${this.token}`, ...headers},
      });
      const write = () => {
        try {
          const body = begin?.();
          request.end(typeof body === 'string' ? Buffer.from(body) : body);
        } catch (error) {
          request.destroy(error as Error);
        }
      };
      request.on('socket', (socket) => {
        if (request.reusedSocket) write();
        else socket.once(this.secure ? 'secureConnect' : 'connect', write);
      });
      request.on('timeout', () => request.destroy(new Error(`silent for ${silenceMs} ms`)));
      request.on('error', reject);
      request.on('response', resolve);
    });
  }

  /** Calls avoid it from now on, until it answers a probe. */
  fail(why: unknown): Trouble {
    this.failedAt = performance.now();
    return noAnswer(`${this.url.origin}: ${why}`);
  }

  async probe(): Promise<void> {
    if (performance.now() < Math.max(this.failedAt, this.probedAt) + PROBE_GAP_MS) return;
    this.probedAt = Infinity;
    try {
      const response = await this.send({method: 'GET', target: '/healthz', silenceMs: PROBE_SILENCE_MS});
      await textOf(response);
      if (response.statusCode < 500) this.failedAt = 0;
    } catch {
      // It is still away.
    }
    this.probedAt = performance.now();
  }

  close(): void {
    this.agent.destroy();
  }
}

export class Gateways {
  readonly all: Gateway[];
  private readonly pools: Gateway[][];

  constructor(urls: string | readonly string[] | readonly (readonly string[])[], token: string,
              ca?: string | Uint8Array) {
    if (typeof token !== 'string' || !/^[!-~]+$/.test(token = token.trim())) {
      throw new TypeError('token must be one line of sale.token or operator.token');
    }
    const list = typeof urls === 'string' ? [urls] : urls ?? [];
    const pools = (Array.isArray(list[0]) ? list : [list]) as string[][];
    if (pools.some((pool) => pool.length === 0)) throw new TypeError('a list of gateways is empty');
    const known = new Map(pools.flat().map((url) => [url, new Gateway(url, token, ca)]));
    // Each client has its own order, so that many quiet ones spread out and each keeps one connection.
    this.pools = pools.map((pool) => shuffled(pool.map((url) => known.get(url)!)));
    this.all = shuffled([...known.values()]);
  }

  /** The least busy that works, in the group's pool if possible. Else the one that failed longest ago. */
  pick(group?: number): Gateway {
    const pool = group === undefined ? this.all : this.pools[group % this.pools.length];
    return leastBusy(pool) ?? leastBusy(this.all) ??
        this.all.reduce((one, other) => other.failedAt < one.failedAt ? other : one);
  }
}

function leastBusy(pool: Gateway[]): Gateway | undefined {
  let best: Gateway | undefined;
  for (const gateway of pool) {
    if (gateway.failedAt > 0) void gateway.probe();
    else if (best === undefined || gateway.busy < best.busy) best = gateway;
  }
  return best;
}

function shuffled<T>(items: T[]): T[] {
  return items.map((item) => ({item, rank: Math.random()}))
      .sort((one, other) => one.rank - other.rank).map(({item}) => item);
}
