// Keys that no copy of this process makes, and that a group stores as cheaply as a plain count.
// Each has a strand, a counter and a draw: see "Strands" in docs/state.md.
import {randomFillSync} from 'node:crypto';
import {openSync, readSync} from 'node:fs';

const STRAND_MARK = 'd7a35c91';
const STRAND_LENGTH = 4095;
/** What a client remembers about events, it forgets at this many. */
export const MAX_EVENTS = 65536;

const drawn = Buffer.allocUnsafe(8);
let kernel: number | undefined;

// Node's own generator lives in the process, so a copy of its memory would repeat it. A restored
// kernel may repeat its numbers too, but hardly at the same nanosecond.
function draw(): string {
  if (process.platform === 'win32') randomFillSync(drawn);
  else readSync(kernel ??= openSync('/dev/urandom', 'r'), drawn, 0, drawn.length, null);
  drawn.writeUInt32BE((drawn.readUInt32BE(4) + Date.now() + process.hrtime()[1]) >>> 0, 4);
  return drawn.toString('hex');
}

/** A key to save before a write, so that you can repeat the write after your own crash. */
export function newKey(): string {
  return draw() + draw();
}

export class Keys {
  private readonly strands = new Map<string, {start: string; count: number}>();

  /** `home` is the name or ID of an event, or empty. */
  next(home: string): string {
    if (home === '') return newKey();
    let strand = this.strands.get(home);
    if (strand === undefined || strand.count === STRAND_LENGTH) {
      if (this.strands.size >= MAX_EVENTS) this.strands.clear();
      strand = {start: `tessera:${STRAND_MARK}${draw().slice(8)}`, count: 0};
      this.strands.set(home, strand);
    }
    return `${strand.start}${draw()}:${++strand.count}`;
  }
}
