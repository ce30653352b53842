// The one item in which clients keep their state, which those of other tabs may share.

import { sha256, toBase64, utf8 } from "./bytes.js";
import { orNull, sleep } from "./round.js";

const ITEM = "treepollen", MAX_TIMER = 2 ** 31 - 1;

// All clients take turns, also those of another copy of this module: two storage objects may be one storage.
const QUEUE = Symbol.for("treepollen.queue");
export function inTurn(run) {
  const locks = globalThis.navigator?.locks;
  return (globalThis[QUEUE] = orNull(globalThis[QUEUE] ?? Promise.resolve()).then(() => (locks ? locks.request(ITEM, run) : run())));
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

// A storage may be a wrapper, so only the value shows where it went.
function isInLocalStorage(value) {
  try {
    return Object.values(localStorage).includes(value);
  } catch {
    return false; // The page may have none.
  }
}

/** Its methods are for a client whose turn it is. */
export class Store {
  #storage;
  #limit;
  #hasTabs;

  /** Without a storage, it keeps the state in memory. A read may take limit milliseconds. */
  constructor(storage, limit) {
    let kept = null;
    this.#storage = storage ?? { getItem: () => kept, setItem: (_, value) => (kept = value) };
    this.#limit = Math.min(limit, MAX_TIMER);
    this.#hasTabs = Boolean(storage && globalThis.document && navigator.locks);
  }

  // A read that is given up changes nothing. A write cannot be given up: it might land later, over another client's heads.
  async read() {
    let timer;
    const tooLate = new Promise((_, reject) => (timer = setTimeout(reject, this.#limit, new DOMException("the storage took too long", "TimeoutError"))));
    try {
      for (; ; await sleep(REREAD_MS)) {
        const value = await Promise.race([tooLate, this.#storage.getItem(ITEM)]);
        if (!this.#hasTabs || !(await wasReplacedElsewhere(value))) return value;
      }
    } finally {
      clearTimeout(timer);
    }
  }

  async replace(old, value) {
    await this.#storage.setItem(ITEM, value);
    if (this.#hasTabs && isInLocalStorage(value)) await markReplaced(old);
  }
}
