// Turns the replicas' counters, which only grow, into figures for each second and a verdict on each group.

// A verdict looks this far back, so that a stall which comes and goes stays in sight.
export const kWindowMs = 8000;
const kStoppedShare = 0.2;  // A replica that stands still for more of the time is in trouble.
const kSlowMs = 100;        // So is a group whose p99 is above this.
const kStageCauses = {
  entry: 'for the leader to order them', append: 'for their datagrams to arrive', log: 'for the disks',
  mark: 'for the disks', commit: 'for a majority to sync them', apply: 'for their turn to run',
  keeper: 'for a majority to sync their payloads',
};

const sum = (numbers) => numbers.reduce((total, number) => total + number, 0);
const percent = (share) => `${Math.round(share * 100)}%`;

// What a list of counters, such as a histogram, has gained.
function gains(now = [], before = [], key, counter) {
  const old = new Map(before.map((item) => [item[key], item[counter]]));
  return now.map((item) => ({...item, [counter]: item[counter] - (old.get(item[key]) ?? 0)}));
}

// In milliseconds, or null without calls. Within its bucket, the calls are taken to lie evenly.
export function percentile(buckets, share) {
  let left = share * sum(buckets.map(({calls}) => calls));
  for (const [from, same] of [...groupBy(buckets, 'from_us')].sort(([one], [other]) => one - other)) {
    const calls = sum(same.map((bucket) => bucket.calls));
    if (calls > 0 && left <= calls) return (from + (same[0].to_us - from) * left / calls) / 1000;
    left -= calls;
  }
  return null;
}

function groupBy(items, key) {
  const groups = new Map();
  for (const item of items) groups.set(item[key], [...groups.get(item[key]) ?? [], item]);
  return groups;
}

// One replica's answers of the last window, and the one before those.
class Trail {
  #answers = [];

  add(replica) {
    const last = this.#answers.at(-1);
    // A replica that restarted counts from 0 again, and a clock that went back measures nothing.
    if (replica.run !== last?.run || replica.clock_ms < last.clock_ms) this.#answers = [];
    if (replica.clock_ms !== this.#answers.at(-1)?.clock_ms) this.#answers.push(replica);
    while (this.#answers[1]?.clock_ms <= replica.clock_ms - kWindowMs) this.#answers.shift();
  }

  // What has happened since the answer at `index`, by the replica's own clock. A replica that
  // stands still answers late, so the gateway's clock would distort its rates.
  since(index) {
    const [before, now] = [this.#answers.at(index), this.#answers.at(-1)];
    if (!before || before === now) return null;
    const ms = now.clock_ms - before.clock_ms;
    return {
      rate: (now.requests - before.requests) * 1000 / ms,
      shed: (now.shed - before.shed) * 1000 / ms,
      replies: now.replies - before.replies,
      stopped: Math.min(((now.stopped_us ?? 0) - (before.stopped_us ?? 0)) / 1000 / ms, 1),
      waits: gains(now.waits, before.waits, 'from_us', 'calls'),
      stages: gains(now.stages, before.stages, 'stage', 'sum_us'),
      unsynced: now.synced < before.commit,
      unapplied: now.applied < before.commit,
    };
  }
}

function reasonsOf(replica, step, window) {
  const reasons = [...replica.warnings];
  if (window?.stopped > kStoppedShare) {
    reasons.push(`it stands still for ${percent(window.stopped)} of the time: its process is stopped or throttled, or lacks a processor`);
  }
  if (replica.ready && step?.unsynced) reasons.push('its disk is a second or more behind the group');
  else if (replica.ready && step?.unapplied) reasons.push('it applies the log a second or more late');
  if (replica.ready === false && reasons.length === 0) reasons.push('it has no vote, or hears no leader');
  return reasons;
}

function slowness(windows) {
  const p99 = percentile(windows.flatMap(({waits}) => waits), 0.99);
  if (p99 === null || p99 <= kSlowMs) return null;
  const stages = [...groupBy(windows.flatMap((window) => window.stages), 'stage')]
      .map(([stage, parts]) => ({stage, us: sum(parts.map((part) => part.sum_us))}));
  const longest = stages.reduce((one, other) => other.us > one.us ? other : one);
  return `1 call in 100 waits over ${Math.round(p99).toLocaleString('en')} ms. Calls wait mostly ${kStageCauses[longest.stage]}`;
}

// The worst that can be said of the group: a word, whether callers suffer, and the reason.
function verdictOn(group, replicas) {
  const bad = (word, reason) => ({word, level: 'bad', reason});
  const windows = replicas.map(({window}) => window).filter(Boolean);
  const ready = replicas.filter((replica) => replica.ready).length;
  if (group.leader === null) return bad('down', 'it has no leader');
  if (ready <= replicas.length / 2) return bad('down', 'it has no ready majority');
  // It commits only while its leader and a majority run.
  const shares = replicas.map(({window, ready}) => ready ? window?.stopped ?? 0 : 1);
  const stopped = Math.max(shares[group.leader], [...shares].sort((one, other) => one - other)[Math.floor(replicas.length / 2)]);
  if (stopped > kStoppedShare) return bad('stalling', `its leader or its majority stands still for ${percent(stopped)} of the time`);
  const slow = slowness(windows);
  if (slow) return bad('slow', slow);
  if (windows.some(({shed}) => shed > 0)) return bad('shedding', 'it is past its capacity, so its clients shed calls');
  if (replicas.some(({reasons}) => reasons.length > 0)) return {word: 'weakened', level: 'warn'};
  return windows.length > 0 ? {word: 'well', level: 'good'} : {word: 'measuring', level: ''};
}

const withPercentiles = (figures) => ({...figures, p50: percentile(figures.waits, 0.5), p99: percentile(figures.waits, 0.99)});

export class Readings {
  #trails = new Map();  // By group and replica.
  #stock = new Map();   // By group: its last known places, so that an outage does not seem to unsell them.

  // Takes an answer of /v1/cluster. A figure that is not known is null.
  add(cluster) {
    const groups = cluster.groups.filter((group) => group.replicas.length > 0 && group.state !== 'retired')
                       .map((group) => this.#read(group));
    const total = (name) => groups.some(({figures}) => figures[name] !== null) ? sum(groups.map(({figures}) => figures[name])) : null;
    const figures = Object.fromEntries(['rate', 'shed', 'sold', 'held', 'free'].map((name) => [name, total(name)]));
    return {groups, figures: withPercentiles({...figures, waits: groups.flatMap((group) => group.figures.waits)})};
  }

  #read(group) {
    const replicas = group.replicas.map((replica) => {
      const key = `${group.group}/${replica.replica}`;
      const trail = this.#trails.get(key) ?? this.#trails.set(key, new Trail()).get(key);
      if (replica.run) trail.add(replica);
      const [step, window] = replica.run ? [trail.since(-2), trail.since(0)] : [null, null];
      return {...replica, step, window, reasons: reasonsOf(replica, step, window)};
    });
    // Each replica counts the whole group's requests and places, but only its own answers.
    const witness = [replicas[group.leader], ...replicas].find((replica) => replica?.ready);
    if (witness) this.#stock.set(group.group, witness);
    const {sold = null, held = null, free = null} = this.#stock.get(group.group) ?? {};
    const {rate = null, shed = null} = witness ? witness.step ?? {} : {rate: 0};
    const waits = replicas.flatMap(({step}) => step?.waits ?? []);
    return {...group, replicas, verdict: verdictOn(group, replicas),
            figures: withPercentiles({rate, shed, sold, held, free, waits})};
  }
}
