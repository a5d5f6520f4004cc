// What this package uses of Node, so that the compiler alone builds it. No exported type needs it.

declare const process: {platform: string; hrtime(): [number, number]};
declare function setImmediate(run: () => void): unknown;

declare const Buffer: {
  allocUnsafe(bytes: number): Buffer;
  from(text: string): Buffer;
  concat(pieces: Buffer[]): Buffer;
  byteLength(data: string | Uint8Array): number;
};
interface Buffer extends Uint8Array {
  toString(encoding?: 'hex' | 'latin1'): string;
  write(text: string, at: number): number;
  readUInt32BE(at: number): number;
  writeUInt32BE(value: number, at: number): number;
}

declare module 'node:fs' {
  export function openSync(path: string, flags: 'r'): number;
  export function readSync(fd: number, to: Buffer, at: number, bytes: number, from: null): number;
}

declare module 'node:crypto' {
  export function randomFillSync(to: Buffer): void;
}

declare module 'node:zlib' {
  export function gunzipSync(packed: Buffer): Buffer;
}

declare module 'node:http' {
  export class Agent {
    constructor(options: {keepAlive: boolean; timeout: number; ca?: string | Uint8Array});
    destroy(): void;
  }
  export interface IncomingMessage extends AsyncIterable<Buffer> {
    statusCode: number;
    headers: Record<string, string | undefined>;
    setEncoding(encoding: 'utf8'): AsyncIterable<string>;
  }
  interface ClientRequest {
    reusedSocket: boolean;
    on(event: 'socket', run: (socket: {once(event: string, run: () => void): void}) => void): this;
    on(event: 'response', run: (response: IncomingMessage) => void): this;
    on(event: 'error' | 'timeout', run: (error: Error) => void): this;
    end(body?: Uint8Array): void;
    destroy(error: Error): void;
  }
  export function request(url: URL, options: object): ClientRequest;
}

declare module 'node:https' {
  export {Agent, request} from 'node:http';
}
