// One request over all its tries: whether to try again, and what the tries prove together.
import type {RetryBudget} from './budget';
import {noAnswer, NotDone, TesseraError, Trouble, Unknown} from './errors';
import type {Request} from './request';

// What a call takes in memory or in a batch, beyond its target and body. A key may be all escapes.
const OVERHEAD_BYTES = 640;
const FIRST_PAUSE_MS = 10;
const LONGEST_PAUSE_MS = 1000;

/** Whether waiting may mend it. */
export function isPassing({code, status}: Trouble): boolean {
  if (code === 'payload_damaged') return false;  // No retry mends it.
  return status === undefined || status === 408 || status === 429 || status >= 500;
}

export function pauseMs(tries: number, retryAfterS?: number): number {
  if (retryAfterS) return retryAfterS * 1000 * (1 + Math.random() / 2);
  return Math.min(FIRST_PAUSE_MS * 2 ** (tries - 1), LONGEST_PAUSE_MS) * Math.random();
}

export class Call {
  readonly bytes: number;
  readonly deadline: number;
  /** Those that have ended. */
  tries = 0;
  /** A gateway may have the present try. */
  underWay = false;
  /** Its place among the open calls, or -1. */
  slot = -1;
  private sheds = 0;
  /** A try of this call may have taken effect. */
  private inDoubt = false;
  /** The caller's key may have been tried before this call. So may a write that takes no key. */
  private inherited: boolean;
  private problem?: Trouble;

  constructor(readonly request: Request, readonly key: string | undefined,
              readonly timeoutMs: number, readonly resolve: (answer: any) => void,
              readonly reject: (error: Error) => void) {
    this.bytes = OVERHEAD_BYTES + request.target.length + Buffer.byteLength(request.body ?? '');
    this.deadline = performance.now() + timeoutMs;
    this.inherited = request.key !== undefined || !request.route.keyed;
  }

  /** Whether it is certain that no try has taken effect. */
  isFirst(): boolean {
    return !this.inDoubt && !this.inherited;
  }

  /** Begins a try in a batch. */
  line(): string {
    this.underWay = true;
    const {route, target, body} = this.request;
    let line = `{"method":"${route.method}","path":"${target}"`;
    if (this.key !== undefined) {
      line += `,"key":${JSON.stringify(this.key)}${this.isFirst() ? ',"first":true' : ''}`;
    }
    return body === undefined ? `${line}}\n` : `${line},"body":${body}}\n`;
  }

  /** The try ended without an answer to this very request. */
  missed(problem: Trouble, mayHaveRun: boolean): void {
    this.tries++;
    this.problem = problem;
    this.underWay = false;
    this.inDoubt ||= mayHaveRun && this.request.route.method !== 'GET';
  }

  /** A gateway has read the request and its key, and answered with a problem. */
  refused(problem: Trouble): void {
    // If a key that was made here is taken, a copy of this process may have sent the same call.
    const certain = problem.outcome === 'not_done' &&
        !(problem.code === 'id_reused' && this.request.key === undefined);
    this.missed(problem, !certain);
    if (!certain) return;
    this.inherited = false;
    // Only the result that the log has under the key speaks for a try that is still on its way.
    if (problem.position !== undefined && this.key !== undefined) this.inDoubt = false;
  }

  /** Overload must end when its cause does, so a call that is shed soon gives up. */
  wantsRetry(overloadRetries: number, budget: RetryBudget): boolean {
    if (!isPassing(this.problem!)) return false;
    const mustSettle = this.inDoubt && this.request.key === undefined;
    if (this.problem!.status !== 429 || mustSettle) return true;
    return this.sheds++ < overloadRetries && (this.isOnHold() || budget.spend());
  }

  /** Someone who has a hold waits for it. */
  isOnHold(): boolean {
    return this.request.route.path[1] === '/holds/';
  }

  /** If two gateways are overloaded, all may be, and asking each would multiply their load. */
  mayGoElsewhere(gateways: number): boolean {
    return this.tries < Math.min(gateways, this.problem!.status === 429 ? 2 : gateways);
  }

  error(): TesseraError {
    const {name, method} = this.request.route;
    const unknown = method !== 'GET' && (this.inDoubt || this.inherited || this.underWay);
    const problem: Trouble = {
      ...this.problem ?? noAnswer(`${this.timeoutMs} ms have passed`),
      outcome: unknown ? 'unknown' : 'not_done',
    };
    // The stack would show only this package, and costs more than all the rest of a call.
    const engine = Error as {stackTraceLimit?: number};
    const depth = engine.stackTraceLimit;
    engine.stackTraceLimit = 0;
    const error = new (unknown ? Unknown : NotDone)(name, problem, this.key);
    engine.stackTraceLimit = depth;
    return error;
  }
}

/** Begins a try of each. */
export function batchOf(calls: Call[]): Uint8Array {
  const bytes = Buffer.allocUnsafe(calls.reduce((sum, call) => sum + call.bytes, 0));
  return bytes.subarray(0, calls.reduce((at, call) => at + bytes.write(call.line(), at), 0));
}
