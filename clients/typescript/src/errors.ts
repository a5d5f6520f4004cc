import type {Problem} from './api';

/** What went wrong: a gateway's problem, or one that the client found, which has no `status`. */
export interface Trouble extends Partial<Omit<Problem, 'code'>> {
  code: Problem['code'] | 'no_answer' | 'client_closed';
  title: string;
}

/** A call that did not end as done. It is either `NotDone` or `Unknown`. */
export abstract class TesseraError extends Error {
  abstract readonly outcome: 'not_done' | 'unknown';
  readonly code: Trouble['code'];

  /** `problem` tells of the last try, and `outcome` of them all. A write has its `key`. */
  constructor(operation: string, readonly problem: Trouble, readonly key?: string) {
    super(`${operation}: ${problem.code}: ${problem.title}${problem.detail ? `: ${problem.detail}` : ''}`);
    this.code = problem.code;
  }
}

/** The request did not take effect, and never will. */
export class NotDone extends TesseraError {
  override readonly name = 'NotDone';
  readonly outcome = 'not_done';
}

/** The request may have taken effect, or still may. Repeat it with this `key` to find out. */
export class Unknown extends TesseraError {
  override readonly name = 'Unknown';
  readonly outcome = 'unknown';
}

export const CLOSED: Trouble = {code: 'client_closed', title: 'The client has been closed'};

export function noAnswer(detail: string): Trouble {
  return {code: 'no_answer', title: 'No gateway has answered', detail};
}
