// The gateway's API as the page uses it, with each failure in a clerk's words.

// The gateway answers within 5 s even if the cluster does not.
const kPatienceMs = 8000;
// For the rest of an answer that has begun: a stadium's manifest on a slow line.
const kBodyPatienceMs = 60000;

const kUnreachable = 'The gateway cannot be reached. Check the network.';
const kHung = 'The gateway has stopped answering.';
export const kReplaced = 'This is another cluster than before, so the tab has started afresh.';
const kWords = {
  unauthorized: 'The gateway does not accept this bearer token. It may be mistyped, or have been revoked.',
  timed_out: 'The ticket servers are not answering.',
  overloaded: 'The ticket servers are too busy.',
  too_many_connections: 'The gateway is too busy.',
};

// `body` is the gateway's problem, or empty if no answer came from it.
export class Problem extends Error {
  constructor(body, message = kWords[body.code] ?? body.detail ?? body.title) {
    super(message);
    this.body = body;
  }
}

// The gateway answers but the ticket servers do not, so holds stand still. After any other failure
// they may be running out.
export const isOutage = (problem) => problem.body?.code === 'timed_out';

export const sleep = (ms) => new Promise((done) => setTimeout(done, ms));

// A browser has six connections to the gateway for all its tabs. So none keeps a stream open, and
// one that is out of sight reads nothing.
export async function inSight() {
  while (document.hidden) await new Promise((done) => document.addEventListener('visibilitychange', done, {once: true}));
}

// A page that the tab has left may run again from the browser's cache. It then saves and sends nothing.
export let wasLeft = false;
addEventListener('pagehide', () => wasLeft = true);

export const randomId = () => crypto.getRandomValues(new BigUint64Array(1))[0].toString();

// Tells of a token that the gateway has refused, by the event "refused". Another cluster at the same
// address gives its events the same IDs, and the event "replaced" tells of that.
export const session = new EventTarget();
let provenToken = null;  // A read with it was answered by the cluster that this tab knows.
// After a write that fails the gateway may be another, until a read that was sent later says not.
let failures = 0;
let inDoubt = false;

function checkCluster(response, token, failuresBefore) {
  const cluster = response.headers.get('Tessera-Cluster');
  if (cluster !== null && cluster !== (sessionStorage.getItem('cluster') ?? cluster)) {
    session.dispatchEvent(new Event('replaced'));
    throw new Problem({}, kReplaced);
  }
  if (cluster !== null) sessionStorage.setItem('cluster', cluster);
  if (cluster !== null && failuresBefore === failures) inDoubt = false;
  if (response.ok && cluster !== null) provenToken = token;
}

// One request, which gives up on a gateway that keeps silent.
class Request {
  #stop = new AbortController();

  constructor(signal) {
    this.signal = signal;
  }

  async within(ms, promise) {
    const abort = () => this.#stop.abort();
    const timer = setTimeout(abort, this.signal?.aborted ? 0 : ms);
    this.signal?.addEventListener('abort', abort);
    try {
      const result = await promise;
      this.signal?.throwIfAborted();
      return result;
    } catch {
      throw new Problem({}, this.#stop.signal.aborted ? kHung : kUnreachable);
    } finally {
      clearTimeout(timer);
      this.signal?.removeEventListener('abort', abort);
    }
  }

  async send(path, {headers = {}, ...options} = {}) {
    if (wasLeft) throw new Problem({}, 'Reload the page.');
    const token = sessionStorage.getItem('token');
    if (token === null) throw new Problem({}, 'Sign in again.');
    const failuresBefore = failures;
    const response = await this.within(kPatienceMs, fetch(`v1/${path}`, {
      ...options, cache: 'no-store', signal: this.#stop.signal,
      headers: {...headers, Authorization: `Bearer ${token.replace(/[^ -~]/g, '?')}`},
    }));
    checkCluster(response, token, failuresBefore);
    if (response.ok) return response;
    // A proxy in front has error pages of its own.
    if (response.headers.get('Content-Type') !== 'application/problem+json') throw new Problem({}, kUnreachable);
    const problem = new Problem(await this.within(kPatienceMs, response.json()));
    if (response.status === 401 && token === sessionStorage.getItem('token')) {
      session.dispatchEvent(new CustomEvent('refused', {detail: problem.message}));
    }
    throw problem;
  }
}

export async function get(path, signal) {
  const request = new Request(signal);
  return request.within(kBodyPatienceMs, (await request.send(path)).json());
}

// One try. Unless its problem's outcome is "not_done", only another with the same key tells how it ended.
export async function post(path, body, key) {
  if (provenToken !== sessionStorage.getItem('token')) throw new Problem({}, 'The ticket servers have not answered this page yet.');
  if (inDoubt) {
    // How this read ends says nothing of the write.
    const failure = await get(path.split('/', 2).join('/')).then(() => undefined, (problem) => problem.message);
    if (inDoubt || failure === kReplaced) throw new Problem({}, failure ?? kUnreachable);
  }
  const request = new Request();
  const headers = {'Content-Type': 'application/json', 'Idempotency-Key': key};
  const options = {method: 'POST', headers, body: JSON.stringify(body)};
  try {
    return await request.within(kPatienceMs, (await request.send(path, options)).json());
  } catch (problem) {
    failures += 1;
    inDoubt = true;
    throw problem;
  }
}

// The number by which the limit per buyer counts a customer: the one given, or one made from a name.
export async function buyerOf(customer) {
  const name = customer.normalize('NFKC').trim().toLowerCase().replace(/\s+/g, ' ');
  if (/^\d+$/.test(name) && BigInt(name) < 2n ** 64n) return BigInt(name).toString();
  if (!isSecureContext) throw new Problem({}, 'Give the customer as a number. A name needs the page to be on HTTPS.');
  const digest = await crypto.subtle.digest('SHA-256', new TextEncoder().encode(name));
  return new DataView(digest).getBigUint64(0).toString();
}
