// The one item in which clients keep their state, which those of other tabs may share.

import { sha256, toBase64, utf8 } from "./bytes.js";
import { orNull, sleep } from "./round.js";

const ITEM = "treepollen", MAX_TIMER = 2 ** 31 - 1;

// Where site data is blocked, a page gets no locks, and no storage that tabs share.
let locksWork;
const hasLocks = () => (locksWork ??= globalThis.navigator?.locks?.query().then(() => true, ({ name }) => name !== "SecurityError"));

// All clients take turns, also those of another copy of this module: two storage objects may be one storage.
// A write that is overdue may still land, over whatever was written since. So it keeps the lock from other tabs,
// and until it ends, run is told that it may not write.
const QUEUE = Symbol.for("treepollen.queue"), OVERDUE = Symbol.for("treepollen.overdue");
export function inTurn(run) {
  const locked = (resolve, reject) => navigator.locks.request(ITEM, () => run(true).then(resolve, reject).then(() => globalThis[OVERDUE])).catch(reject);
  const turn = async () => ((await hasLocks()) && !globalThis[OVERDUE] ? new Promise(locked) : run(!globalThis[OVERDUE]));
  return (globalThis[QUEUE] = orNull(globalThis[QUEUE] ?? Promise.resolve()).then(turn));
}

// A tab caches localStorage, and may get its turn before it has the last turn's write. Locks have no such lag,
// so a writer holds one that names the value which it replaced. Another storage may have that value too, so it soon lets go.
const MARK_MS = 10_000, REREAD_MS = 5, thisTab = ` ${Math.random()}`;
const markOf = async (value) => `${ITEM} replaced ${toBase64(await sha256(utf8(value ?? "")))}`;

async function wasReplacedElsewhere(value) {
  const mark = await markOf(value), { held } = await navigator.locks.query();
  return held.some(({ name }) => name.startsWith(mark) && !name.endsWith(thisTab));
}

async function markReplaced(value) {
  const name = (await markOf(value)) + thisTab;
  return new Promise((granted, failed) => navigator.locks.request(name, { mode: "shared" }, () => (granted(), sleep(MARK_MS))).catch(failed));
}

// A storage may be a wrapper that renames and encodes, so only a change of these shows where a write went.
function localValues() {
  try {
    return new Set(Object.values(localStorage));
  } catch {
    return new Set(); // The page may have none.
  }
}

/** Its methods are for a client whose turn it is. */
export class Store {
  #storage;
  #limit;
  #mayBeShared;

  /** Without a storage, it keeps the state in memory. A read or a write may take limit milliseconds. */
  constructor(storage, limit) {
    let kept = null;
    this.#storage = storage ?? { getItem: () => kept, setItem: (_, value) => (kept = value) };
    this.#limit = Math.min(limit, MAX_TIMER);
    this.#mayBeShared = Boolean(storage);
  }

  #hasTabs() {
    return this.#mayBeShared && globalThis.document && hasLocks();
  }

  async #inTime(work) {
    let timer;
    const tooLate = new Promise((_, reject) => (timer = setTimeout(reject, this.#limit, new DOMException("the storage took too long", "TimeoutError"))));
    return work(tooLate).finally(() => clearTimeout(timer));
  }

  read() {
    return this.#inTime(async (tooLate) => {
      for (; ; await sleep(REREAD_MS)) {
        const value = await Promise.race([tooLate, this.#storage.getItem(ITEM)]);
        if (!(await this.#hasTabs()) || !(await wasReplacedElsewhere(value))) return value;
      }
    });
  }

  async replace(old, value, mayWrite) {
    if (!mayWrite && this.#mayBeShared) throw new Error("an earlier write to a client's storage has not ended");
    const write = (async () => {
      const before = (await this.#hasTabs()) && localValues();
      await this.#storage.setItem(ITEM, value);
      if (before && [...localValues()].some((now) => now === value || !before.has(now))) await markReplaced(old);
    })();
    const giveUp = (error) => {
      globalThis[OVERDUE] = orNull(write).then(() => delete globalThis[OVERDUE]);
      throw error;
    };
    await this.#inTime((tooLate) => Promise.race([write, tooLate.catch(giveUp)]));
  }
}
