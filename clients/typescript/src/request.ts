// Turns a method's arguments into the bytes that every try sends.
import {NotDone} from './errors';

export interface ReadOptions {
  /** For all tries together, in place of the client's. */
  timeoutMs?: number;
}

export interface WriteOptions extends ReadOptions {
  /** Your own idempotency key, or that of an `Unknown`. It must be unique within the event. */
  key?: string;
}

export interface Route {
  name: string;
  method: string;
  /** The pieces between the parameters. */
  path: string[];
  query: string[];
  /** The type of its content, or empty. */
  body: string;
  /** If there are any, a call needs one of these fields, or else `all`. */
  parts: string[];
  keyed: boolean;
  batched: boolean;
}

export interface Request extends WriteOptions {
  route: Route;
  target: string;
  /** The name or ID of its event, or empty. */
  home: string;
  body?: string | Uint8Array;
}

const MAX_KEY_BYTES = 255;

export function quote(value: unknown): string {
  if (typeof value === 'number' && !Number.isSafeInteger(value)) {
    throw new RangeError(`${value} is not a whole number below 2^53; give a string or a bigint`);
  }
  const text = String(value);
  if (value === undefined || typeof value === 'object' || isCode(value)) {
    throw new TypeError(`${text} is no text`);
  }
  return /^[\w.~-]*$/.test(text) ? text : encodeURIComponent(text);
}

export function checkTimeout(ms: unknown): number {
  if (typeof ms === 'number' && ms > 0 && ms < 2 ** 31) return ms;
  throw new RangeError('timeoutMs must be a number above 0 and below 2^31');
}

function checkKey(key: unknown): string {
  if (typeof key === 'string' && /^[^\0-\x1f\x7f]+$/.test(key) &&
      Buffer.byteLength(key) <= MAX_KEY_BYTES) return key;
  throw new RangeError(`key must be text of 1 to ${MAX_KEY_BYTES} bytes, without control characters`);
}

function encode(route: Route, places: unknown[], fields: Record<string, any>): Request {
  const request: Request =
      {route, target: route.path[0], home: '', body: undefined, key: undefined, timeoutMs: undefined};
  for (let at = 0; at < places.length; at++) {
    request.target += quote(places[at]);
    if (at === 0) request.home = String(places[0]);
    request.target += route.path[at + 1];
  }
  const ask = (name: string, value: unknown) => {
    request.target += `${request.target.includes('?') ? '&' : '?'}${quote(name)}=${quote(value)}`;
  };
  if (typeof fields !== 'object' || fields === null || Symbol.iterator in fields) {
    throw new TypeError('the last argument must be an object with named fields');
  }
  const isJson = route.body === 'application/json';
  const body: Record<string, unknown> = {};
  // A field that is not known here is sent all the same, for the gateway to refuse.
  for (const name in fields) {
    const value = fields[name];
    if (value === undefined) continue;
    if (name === 'key') request.key = checkKey(value);
    else if (name === 'timeoutMs') request.timeoutMs = checkTimeout(value);
    else if (isJson && !route.query.includes(name)) body[name] = exact(value);
    else if (name === 'csv') request.body = copyOfFile(value);
    else if (name === 'prices') for (const tier in value) ask(`price.${tier}`, value[tier]);
    else ask(name, value);
  }
  if (isJson) request.body = route.parts.length > 0 ? withParts(route.parts, body) : toJson(body);
  return request;
}

// A body without parts takes every place. So this judges the text, which a `toJSON` can change.
function withParts(parts: string[], {all, ...body}: Record<string, unknown>): string {
  const text = toJson(body);
  const sent = Object.keys(JSON.parse(text));
  if ((all === true) === parts.some((name) => sent.includes(name))) {
    throw new TypeError(`either give ${parts.join(' or ')}, or all: true for every place`);
  }
  return text;
}

function toJson(body: object): string {
  return JSON.stringify(body, (name, value) => {
    // JSON.stringify would leave the field out, and the request would then mean something else.
    if (isCode(value)) throw new TypeError(`${name} is a ${typeof value}`);
    return value;
  });
}

function isCode(value: unknown): boolean {
  return typeof value === 'function' || typeof value === 'symbol';
}

function exact(value: unknown): unknown {
  if (typeof value !== 'bigint') return value;
  return Number.isSafeInteger(Number(value)) ? Number(value) : String(value);
}

function copyOfFile(file: unknown): string | Uint8Array {
  if (typeof file === 'string') return file;
  if (file instanceof Uint8Array) return new Uint8Array(file);
  throw new TypeError('csv must be text or bytes');
}

export function makeRequest(route: Route, places: unknown[], fields: object = {}): Request {
  try {
    return encode(route, places, fields);
  } catch (error) {
    const detail = (error as Error).message;
    throw new NotDone(route.name, {code: 'invalid', title: 'The request cannot be sent', detail});
  }
}
