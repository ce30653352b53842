// What the Go tests call, in Node and in Chromium. Each takes and gives JSON.

import { Client, DistrustedError, ForkError, Logs, RoundError, consistent, cosigned, openDirectory, openFile, verifyEvidence } from "../../../client/js/treepollen.js";
import { Round } from "../../../client/js/round.js";

const each = (cases, check) => Promise.all(cases.map((one) => check(one).catch(() => "")));
const tree = ({ N, Hash }) => ({ size: BigInt(N), root: Hash });

export const heads = ({ logs, cases }) => ((logs = new Logs(logs)), each(cases, async (note) => (await logs.open(note)).checkpoint));
export const evidence = ({ logs, cases }) => ((logs = new Logs(logs)), each(cases, async (text) => (await verifyEvidence(logs, text)).json));
export const proofs = (cases) => Promise.all(cases.map(({ From, To, Proof }) => consistent(tree(From), tree(To), Proof)));
export const quorums = ({ auditors, cases }) => Promise.all(cases.map((note) => cosigned(note, auditors, 2)));

export const directories = (cases) => each(cases, async ([signed, keeper]) => {
  const d = await openDirectory(signed, keeper);
  return [d.serial, d.keeper, d.quorum, d.logs[0].origin, d.logs[0].keys, d.relays.length].join("|");
});

// longDirectory gives the milliseconds that it takes to refuse a stranger's run of spaces.
export async function longDirectory(spaces) {
  const start = Date.now();
  await openDirectory(" ".repeat(spaces) + "x", "").catch(() => {});
  return Date.now() - start;
}

// applyRound ends a round that has proven some heads, on a stored state.
export async function applyRound({ state, proven }) {
  const round = new Round();
  round.outcomes = proven.map((checkpoint) => ({ head: { checkpoint }, coveredBy: {} }));
  round.apply(state);
  return { heads: state.heads.length, own: state.forks.filter((fork) => fork.own).length };
}

// stored gives what the storage has after one add.
export async function stored({ options, note }) {
  let kept = null;
  await new Client({ ...options, storage: { getItem: () => kept, setItem: (_, value) => (kept = value) } }).add(note).catch(() => {});
  const state = JSON.parse(kept);
  return { directory: state.directory.signed, head: state.heads[0]?.checkpoint };
}

export const heldHeads = ({ logs, cases }) => ((logs = new Logs(logs)), each(cases, async (note) => (await logs.openHeld(note)).checkpoint));

export const files = ({ logs, cases }) => ((logs = new Logs(logs)), Promise.all(cases.map(async (text) => {
  const { heads, error } = await openFile(logs, text);
  return { heads: heads.map((head) => head.checkpoint), error: error?.message };
})));

// addedFile gives the error of addFile, and all that it stored.
export async function addedFile({ options, text }) {
  let kept = null;
  const client = new Client({ ...options, storage: { getItem: () => kept, setItem: (_, value) => (kept = value) } });
  return [await client.addFile(text).then(() => "", ({ message }) => message), kept];
}

// unsavedHeads adds a head with a storage that fails, and then gives the heads that reach it once it works.
// Before that, it stores the directory of the node `earlier`, if there is one.
export async function unsavedHeads({ options, earlier, fails, note }) {
  let kept = null;
  const sound = { getItem: () => kept, setItem: (_, value) => (kept = value) };
  if (earlier) await new Client({ ...options, directory: earlier, storage: sound }).refresh();
  const storage = { ...sound, [fails]: () => Promise.reject(new RangeError("broken")) }, client = new Client({ ...options, storage });
  if (earlier) await client.pollinate().catch(() => {});
  const error = await client.add(note).then(() => "none", ({ message }) => message);
  Object.assign(storage, sound);
  await client.refresh();
  return { error, heads: JSON.parse(kept).heads.length };
}

// staleHeads stores the directory of the node `earlier`, perhaps damaged, and then adds a head. It gives the error, if any.
export async function staleHeads({ options, earlier, damaged, note }) {
  let kept = null;
  const storage = { getItem: () => kept, setItem: (_, value) => (kept = value) };
  await new Client({ ...options, directory: earlier, storage }).refresh();
  if (damaged) kept = kept.replace("other.example", "otter.example");
  return new Client({ ...options, storage }).add(note).then(() => "", ({ message }) => message);
}

// brokenRound adds heads and runs a round, with a storage that fails after so many calls.
export async function brokenRound({ options, add, fails, after }) {
  let kept = null, calls = -Infinity;
  const storage = { getItem: () => kept, setItem: (_, value) => (kept = value) }, sound = storage[fails];
  storage[fails] = (...args) => (++calls > after ? Promise.reject(new RangeError("broken")) : sound(...args));
  const client = new Client({ ...options, storage });
  await client.refresh();
  calls = 0;
  for (const note of add) await client.add(note).catch(() => {});
  return client.pollinate().then(() => "nothing", (error) => (error instanceof ForkError && error.conflict ? "conflict" : error.message));
}

// clearedRound adds a head and runs a round, whose storage is cleared as the head is handed in.
export async function clearedRound({ options, note }) {
  let kept = null;
  const client = new Client({ ...options, storage: { getItem: () => kept, setItem: (_, value) => (kept = value) } }), { fetch } = globalThis;
  await client.add(note);
  globalThis.fetch = (url, init) => (init.body && (kept = null), fetch(url, init));
  const conflict = await client.pollinate().then(() => false, (error) => error.conflict);
  globalThis.fetch = fetch;
  return Boolean(conflict) && JSON.parse(kept).heads.length === 1;
}

// visits runs each step in a new client on one storage: an add of `note`, or else a round. It gives how each ended.
export async function visits(steps) {
  let kept = null;
  const storage = { getItem: () => kept, setItem: (_, value) => (kept = value) }, ends = [];
  const nameOf = (error) => (error instanceof ForkError ? (error.conflict ? "conflict" : "forked") : error.message);
  for (const { options, note, withoutKeys } of steps) {
    if (withoutKeys) kept = JSON.stringify(JSON.parse(kept), (name, value) => (name === "log" ? undefined : value));
    const client = new Client({ ...options, storage });
    ends.push(await (note ? client.add(note) : client.pollinate()).then(() => "", nameOf));
  }
  return ends;
}

// modelled is visits in the words of the model.
export async function modelled(stories) {
  const nameOf = (error) => {
    if (error instanceof ForkError) return error.conflict ? "conflict" : "forked";
    if (error instanceof RoundError && error.setAside.length > 0) return "set aside";
    return error instanceof DistrustedError ? "distrusted" : "failed";
  };
  const ends = [];
  for (const steps of stories) {
    let kept = null;
    for (const { options, note, file } of steps) {
      const client = new Client({ ...options, storage: { getItem: () => kept, setItem: (_, value) => (kept = value) } });
      ends.push(await (note ? client.add(note) : file ? client.addFile(file) : client.pollinate()).then(() => "ok", nameOf));
    }
  }
  return ends;
}

// sharedStorage adds the notes at once, each by its own client and its own view of one slow storage. It counts the stored heads.
export async function sharedStorage({ options, notes }) {
  let kept = null;
  const later = (value) => new Promise((resolve) => setTimeout(resolve, 10, value));
  const clients = notes.map(() => new Client({ ...options, storage: { getItem: () => later(kept), setItem: async (_, value) => (kept = await later(value)) } }));
  await clients[0].refresh();
  await Promise.all(clients.map((client, i) => client.add(notes[i])));
  return JSON.parse(kept).heads.length;
}

// firstEvidence adds each step's note and runs a round. It gives what the documented snippet prints after each.
export async function firstEvidence(steps) {
  let kept = null;
  const storage = { getItem: () => kept, setItem: (_, value) => (kept = value) }, printed = [];
  for (const { options, note } of steps) {
    const client = new Client({ ...options, storage });
    if (note) await client.add(note).catch(() => {});
    await client.pollinate().catch((error) => printed.push(`${error.conflict} ${error.forks[0].size}`));
  }
  return printed;
}

// round is one visit of a page, or one run of a program. It must throw a RoundError if `undone` is set, and only then.
export async function round({ options, add, storage: name, full, undone }) {
  const storage = { getItem: (key) => localStorage.getItem(name + key), setItem: (key, value) => localStorage.setItem(name + key, value) };
  if (full) storage.setItem = () => Promise.reject(new RangeError("full"));
  const client = new Client({ ...options, storage });
  for (const note of add ?? []) await client.add(note);
  if (full) return client.pollinate().catch((error) => ({ causes: [error.message] }));
  const end = await client.pollinate().then((outcomes) => ({ outcomes, forks: [] }), (error) => (error instanceof (undone ? RoundError : ForkError) ? { forks: [], ...error } : Promise.reject(error)));
  if (undone && end.name !== "RoundError") throw new Error("the round did not tell what it left undone");
  return { conflict: end.conflict, causes: end.outcomes.map((outcome) => outcome.cause ?? ""), evidence: end.forks.map((fork) => fork.json) };
}

// refreshed gives the serial that a returning client stores.
export async function refreshed(options) {
  const storage = { getItem: () => localStorage.getItem("refreshed"), setItem: (_, value) => localStorage.setItem("refreshed", value) };
  await new Client({ ...options, storage }).refresh();
  return JSON.parse(storage.getItem()).directory.serial;
}

// addInTab adds the notes one by one, with the page's storage of that name, or with a wrapper that encodes its values.
export async function addInTab({ options, notes, storage: name }) {
  const encoding = { getItem: (key) => JSON.parse(localStorage.getItem(key)), setItem: (key, value) => localStorage.setItem(key, JSON.stringify(value)) };
  const storage = name === "encoding" ? encoding : globalThis[name], client = new Client({ ...options, storage });
  for (const note of notes) await client.add(note);
  return JSON.parse(storage.getItem("treepollen")).heads.length;
}

export const heldLocks = async () => (await navigator.locks.query()).held.length;

export async function aroundALateWrite({ options, notes }) {
  let kept, land;
  const storage = { getItem: () => kept, setItem: (_, value) => (kept = value) };
  const late = { ...storage, setItem: (_, value) => new Promise((resolve) => (land = () => resolve((kept = value)))) };
  const add = (client, note) => client.add(note).then(() => "saved", ({ message }) => message), other = new Client({ ...options, storage });
  await other.refresh();
  const results = [await add(new Client({ ...options, storage: late, timeout: 10 }), notes[0]), await add(other, notes[1])];
  land();
  await new Promise((resolve) => setTimeout(resolve));
  return [...results, await add(other, notes[2]), `${JSON.parse(kept).heads.length} heads`];
}
