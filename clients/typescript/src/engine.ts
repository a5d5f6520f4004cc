// Carries calls to gateways, in batches, until each has an outcome or its time is up.
import {RetryBudget} from './budget';
import {batchOf, Call, pauseMs} from './call';
import {CLOSED, Trouble} from './errors';
import {Exchange, Gateway, Gateways, linesOf, problemOf, textOf} from './gateways';
import {parse} from './json';
import {Keys, MAX_EVENTS} from './keys';
import type {Request} from './request';

// Of all open calls. Further ones are refused at once, but calls on a hold get twice the room.
const MAX_OPEN_BYTES = 64 << 20;
// With each call's overhead, this also keeps a batch under the gateway's 1,000 items.
const MAX_BATCH_BYTES = 512 << 10;
const MAX_ITEM_BYTES = 128 << 10;
// With n batches under way, the next waits n² times this after the last. So a lone call goes at
// once, a busy client's batches fill, and a group that is silent for 5 s takes about 30 connections.
const GAP_MS = 0.5;
// A gateway answers within 5 s, if only to say that the group has not.
const SILENCE_MS = 6000;
const SWEEP_MS = 25;
const NDJSON = 'application/x-ndjson';
// A gateway says these before a request has run, and another gateway may take it.
const TURNED_AWAY = ['unauthorized', 'too_many_connections'];
const FULL: Trouble = {code: 'overloaded', title: 'This client has too many calls open'};

/** The calls for one group, so that a group which is down delays no other's. */
interface Lane {
  group?: number;
  waiting: Call[];
  underWay: number;
  sentAt: number;
  due: boolean;
  timer?: number;
}

export class Engine {
  closing?: Promise<void>;
  private readonly keys = new Keys();
  private readonly budget = new RetryBudget();
  private readonly groups = new Map<string, number>();
  private readonly lanes = new Map<number | undefined, Lane>();
  // A Set's discarded tables would keep ended calls from the young generation's collector.
  private readonly open: Call[] = [];
  private openBytes = 0;
  private sweeper?: number;
  private onIdle?: () => void;

  constructor(private readonly gateways: Gateways, readonly timeoutMs: number,
              private readonly overloadRetries: number) {}

  submit(request: Request, resolve: (answer: any) => void, reject: (error: Error) => void): void {
    const key = request.route.keyed ? request.key ?? this.keys.next(request.home) : undefined;
    const call = new Call(request, key, request.timeoutMs ?? this.timeoutMs, resolve, reject);
    if (this.closing || this.openBytes > MAX_OPEN_BYTES * (call.isOnHold() ? 2 : 1)) {
      call.missed(this.closing ? CLOSED : FULL, false);
      return reject(call.error());
    }
    if (this.open.length === 0) this.sweeper = setInterval(() => this.sweep(), SWEEP_MS);
    call.slot = this.open.push(call) - 1;
    this.openBytes += call.bytes;
    this.dispatch(call);
  }

  gatewayFor(home: string): Gateway {
    return this.gateways.pick(this.groups.get(home));
  }

  close(): Promise<void> {
    return this.closing ??= new Promise<void>((idle) => this.open.length > 0 ? this.onIdle = idle : idle())
        .then(() => this.gateways.all.forEach((gateway) => gateway.close()));
  }

  /** Returns false if it has ended before. */
  private end(call: Call): boolean {
    if (call.slot < 0) return false;
    const last = this.open.pop()!;
    if (last !== call) this.open[last.slot = call.slot] = last;
    call.slot = -1;
    this.openBytes -= call.bytes;
    if (this.open.length === 0) {
      clearInterval(this.sweeper);
      this.onIdle?.();
    }
    return true;
  }

  private giveUp(call: Call): void {
    if (this.end(call)) call.reject(call.error());
  }

  private sweep(): void {
    const now = performance.now();
    for (const call of this.open.filter(({deadline}) => deadline <= now)) this.giveUp(call);
  }

  /** `elsewhere` says that another gateway may take what this one never will. */
  private retry(call: Call, retryAfterS?: number, elsewhere = false): void {
    const untried = elsewhere && call.mayGoElsewhere(this.gateways.all.length);
    if (!untried && !call.wantsRetry(this.overloadRetries, this.budget)) return this.giveUp(call);
    const pause = pauseMs(call.tries, untried ? 0 : retryAfterS);
    if (performance.now() + pause >= call.deadline) return this.giveUp(call);
    setTimeout(() => call.slot >= 0 && this.dispatch(call), pause);
  }

  private dispatch(call: Call): void {
    if (!call.request.route.batched || call.bytes > MAX_ITEM_BYTES) return void this.sendAlone(call);
    const group = this.groups.get(call.request.home);
    let lane = this.lanes.get(group);
    if (lane === undefined) {
      this.lanes.set(group, lane = {group, waiting: [], underWay: 0, sentAt: 0, due: false});
    }
    if (lane.waiting.push(call) === 1) this.flushSoon(lane);
  }

  /** At the end of this turn of the event loop, whose other calls thus come along. */
  private flushSoon(lane: Lane): void {
    if (lane.due || lane.waiting.length === 0) return;
    lane.due = true;
    setImmediate(() => this.flush(lane));
  }

  private flush(lane: Lane): void {
    lane.due = false;
    clearTimeout(lane.timer);
    const now = performance.now();
    const wait = lane.sentAt + GAP_MS * lane.underWay ** 2 - now;
    if (wait > 0) {
      lane.timer = setTimeout(() => this.flushSoon(lane), wait);
      return;
    }
    lane.sentAt = now;
    const batches: Call[][] = [];
    let room = 0;
    for (const call of lane.waiting.splice(0)) {
      if (call.deadline <= now) this.giveUp(call);
      if (call.slot < 0) continue;
      if (call.bytes > room) {
        batches.push([]);
        room = MAX_BATCH_BYTES;
      }
      batches[batches.length - 1].push(call);
      room -= call.bytes;
    }
    for (const calls of batches) void this.sendBatch(lane, calls);
  }

  /** A call that has ended while its connection was being made may have been reported as not done. */
  private stillOpen(calls: Call[]): Call[] {
    const open = calls.filter((call) => call.slot >= 0);
    if (open.length === 0) throw new Error('the connection came too late');
    return open;
  }

  private async sendBatch(lane: Lane, calls: Array<Call | undefined>): Promise<void> {
    const gateway = this.gateways.pick(lane.group);
    const exchange: Exchange = {
      method: 'POST', target: '/v1/batch', headers: {'Content-Type': NDJSON},
      begin: () => batchOf(calls = this.stillOpen(calls as Call[])),
      silenceMs: Math.min(SILENCE_MS, this.timeoutMs / 2),
    };
    gateway.busy++;
    lane.underWay++;
    try {
      const response = await gateway.send(exchange);
      if (response.statusCode !== 200) {
        // None of them ran. The gateway may be full, or lack the token.
        const problem = await problemOf(response);
        for (const call of calls.splice(0)) {
          this.turnAway(gateway, call!, problem, Number(response.headers['retry-after']));
        }
        return;
      }
      gateway.failedAt = 0;
      for await (const lines of linesOf(response)) {
        for (const line of lines) {
          const {item, status, body, group, retry_after} = parse(line);
          this.answer(gateway, calls[item]!, status < 300, body, group, retry_after);
          calls[item] = undefined;
        }
      }
      if (calls.some(Boolean)) throw new Error('the answer to a batch ended early');
    } catch (error) {
      this.lose(calls, gateway.fail(error));
    } finally {
      gateway.busy--;
      lane.underWay--;
      this.flushSoon(lane);
    }
  }

  private async sendAlone(call: Call): Promise<void> {
    const {route, target, body, home} = call.request;
    const gateway = this.gatewayFor(home);
    const headers: Record<string, string> = route.body ? {'Content-Type': route.body} : {};
    if (call.key !== undefined) {
      headers['Idempotency-Key'] = Buffer.from(call.key).toString('latin1');
      if (call.isFirst()) headers['Tessera-First-Try'] = 'true';
    }
    // A large upload may keep a gateway at work for longer.
    const silenceMs = Math.min(body === undefined ? SILENCE_MS : Infinity, call.timeoutMs / 2);
    const begin = () => {
      this.stillOpen([call])[0].underWay = true;
      return body;
    };
    const exchange: Exchange = {method: route.method, target, headers, begin, silenceMs};
    gateway.busy++;
    try {
      const response = await gateway.send(exchange);
      const {'content-type': type, 'tessera-group': group, 'retry-after': after} = response.headers;
      const done = response.statusCode < 300;
      const read = type?.startsWith('text/plain; version=') ? String : parse;
      const answer = done ? read(await textOf(response)) : await problemOf(response);
      gateway.failedAt = 0;
      this.answer(gateway, call, done, answer, group ? Number(group) : undefined, Number(after));
    } catch (error) {
      this.lose([call], gateway.fail(error));
    } finally {
      gateway.busy--;
    }
  }

  private answer(gateway: Gateway, call: Call, done: boolean, body: any, group?: number,
                 retryAfterS?: number): void {
    const {home} = call.request;
    if (group !== undefined && home !== '') {
      if (this.groups.size >= MAX_EVENTS) this.groups.clear();
      this.groups.set(home, group);
    }
    if (done || body.position !== undefined) this.budget.earn();
    if (done) {
      if (this.end(call)) call.resolve(body);
    } else if (TURNED_AWAY.includes(body.code)) {
      this.turnAway(gateway, call, body, retryAfterS);
    } else {
      call.refused(body);
      this.retry(call, retryAfterS);
    }
  }

  private turnAway(gateway: Gateway, call: Call, problem: Trouble, retryAfterS?: number): void {
    gateway.fail(problem.code);
    call.missed(problem, problem.status! >= 500);
    this.retry(call, retryAfterS, true);
  }

  private lose(calls: Array<Call | undefined>, problem: Trouble): void {
    for (const call of calls) {
      if (call === undefined) continue;
      call.missed(problem, call.underWay);
      this.retry(call);
    }
  }
}
