// A client of a treepollen network, for browsers and Node. It follows the rules
// of the Go package: see docs/client.md.

import { applyDelta, isDelta, keeperKey, openDirectory, queryForDelta, queryForNewer, supersedes } from "./directory.js";
import { openFile } from "./files.js";
import { viewOf } from "./networks.js";
import { Round, isSideOf, keysOf, orNull, rotated, saysTheSame, sleep, textOf, treeName } from "./round.js";
import { Store, inTurn } from "./storage.js";
import { asHeld, joined, openToHold } from "./unchecked.js";
import { Logs, consistent, cosigned, hasTree, verifyEvidence } from "./verify.js";

export { Logs, consistent, cosigned, openDirectory, openFile, verifyEvidence };

const RELAYS_PER_ROUND = 8, MAX_ANSWER = 8 << 20, MAX_VALUES = 1 << 17;
// The verdicts on a backlog outlast one timeout on a slow link, so it starts anew with each PROGRESS
// of an answer. A relay that drags its answer out can still take no more than MAX_TIMEOUTS.
const PROGRESS = 8 << 10, MAX_TIMEOUTS = 12;
// Buffers hide how far a request has come, so a long one gets its timeouts in advance, for as long as a relay reads.
const MAX_SEND_TIMEOUTS = 3;
// A Retry-After counts for at most so many seconds, so that a fork's victim is soon back.
const LONGEST_REST = 120;

// Parsed, a value of three bytes can take a hundred.
function valuesIn(json) {
  let values = 0;
  for (let i = 0, quoted = false; i < json.length; i++) {
    if (json[i] === '"') quoted = !quoted;
    else if (quoted && json[i] === "\\") i++;
    else if (!quoted && ",[{".includes(json[i])) values++;
  }
  return values;
}

function parseState(saved) {
  const state = saved ? JSON.parse(saved) : { version: 1, rounds: 0, heads: [], logs: [], forks: [] };
  if (state.version !== 1) throw new Error("the stored state is damaged, or of another version; it may hold evidence");
  return state;
}

const union = (set = [], more = []) => [...new Set([...set, ...more])].sort();

// merge adds what state lacks.
function merge(state, more) {
  for (const held of more.heads) {
    const twin = state.heads.find(({ checkpoint }) => textOf(checkpoint) === textOf(held.checkpoint) && joined(checkpoint, held.checkpoint));
    if (twin) twin.checkpoint = joined(twin.checkpoint, held.checkpoint);
    else state.heads.push(held);
    if (twin) twin.told = held.told;
    if (twin?.foreignTo) twin.foreignTo = twin.foreignTo.filter((key) => held.foreignTo?.includes(key));
  }
  state.heads.sort((a, b) => (a.checkpoint < b.checkpoint ? -1 : 1));
  Object.assign(state, { logs: union(state.logs, more.logs), public: union(state.public, more.public) });
  if (more.untold) state.untold = union(state.untold, more.untold);
  state.forks.push(...more.forks.filter((fork) => !state.forks.some((kept) => saysTheSame(kept, fork))));
  if (more.rounds >= state.rounds) Object.assign(state, { rounds: more.rounds, first: more.first });
  const storedIsLater = state.directory?.pinned === more.directory?.pinned && state.directory?.serial > more.directory?.serial;
  if (more.directory && !storedIsLater) state.directory = more.directory;
}

async function verifiedForks(logs, stored) {
  const verified = async ({ own, evidence, log }) => ({ own, ...(await verifyEvidence(log ? new Logs([log]) : logs, evidence)) });
  return (await Promise.all(stored.map((fork) => orNull(verified(fork))))).filter(Boolean);
}

// Evidence that was stored without its keys gets those of the directory that is about to go.
async function keepKeys(forks, logs) {
  for (const fork of forks.filter(({ log }) => !log)) {
    const [verified] = await verifiedForks(logs, [fork]);
    if (verified) fork.log = keysOf(logs, verified.origin);
  }
}

// News of a fork does not say which side is the public one, so this comes after the wait for proofs.
// A round that was cut short accuses nobody, and adds to its problems instead.
async function accuseUnproven(state, logs, outcomes, problemsIfCut) {
  const isHeld = (head) => state.heads.some(({ checkpoint }) => hasTree(checkpoint, head));
  for (const stored of [...state.forks]) {
    const [fork] = await verifiedForks(logs, [stored]);
    for (const { head } of outcomes.filter(({ head }) => fork && isSideOf(fork, head))) {
      if (!isHeld(head) || state.public.includes(treeName(head))) continue;
      if (problemsIfCut) problemsIfCut.push(`a head of ${head.origin} is a side of a fork, and the round ended before its verdict`);
      else merge(state, { heads: [], forks: [{ ...stored, own: head.checkpoint }] });
    }
  }
}

const rulesOf = ({ logs, quorum, auditors }) =>
  JSON.stringify([logs.map(({ origin, key, keys, api }) => [origin, key, keys, api]), quorum, auditors.map(({ name, key }) => [name, key])]);

const startingPast = (last, urls) => rotated(urls, Math.max(0, urls.findIndex((url) => url !== last)));

// All spellings of a URL are one site.
function siteOf(url) {
  try {
    return new URL(url).href.replace(/\/+$/, "");
  } catch {
    return url;
  }
}

// Each URL is drawn evenly, however many relays it has. The next is in another zone and of another operator, if a few
// draws find one. Later tries take more draws: the first would all go to a relay that names a rare zone.
function drawSites(relays, lastFirst) {
  const sites = new Map(relays.filter(({ url }) => url).reverse().map((relay) => [siteOf(relay.url), relay])), urls = [];
  const left = [...sites.values()].map((relay) => [Math.random(), relay]).sort(([a], [b]) => a - b).map(([, relay]) => relay);
  let suits = ({ url }) => siteOf(url) !== siteOf(lastFirst);
  while (left.length > 0 && urls.length < RELAYS_PER_ROUND) {
    const [drawn] = left.splice(Math.max(0, left.slice(0, 2 << urls.length).findIndex(suits)), 1);
    urls.push(drawn.url);
    suits = ({ zone, operator }) => !(zone && zone === drawn.zone) && !(operator && operator === drawn.operator);
  }
  return urls;
}

/** Thrown by a round while there is verified evidence against a log that the client uses, and by add for a head that it casts doubt on. */
export class ForkError extends Error {
  name = "ForkError";
  also = [];

  constructor(forks, outcomes, cause) {
    const owns = forks.filter((fork) => fork.own), [own] = owns;
    forks = [...owns, ...forks.filter((fork) => !owns.some(({ origin }) => origin === fork.origin))];
    super(`${own ? "your head conflicts with another that its log signed" : "a log that you use has forked"}: ${(own ?? forks[0]).origin}`, cause && { cause });
    Object.assign(this, { conflict: Boolean(own), forks, outcomes });
  }
}

/** Thrown by add for any head of a log that the directory marks as distrusted, and once by a round when a log in use has become so. */
export class DistrustedError extends Error {
  name = "DistrustedError";
  also = [];

  constructor(origin, outcomes, cause) {
    super(`the log is marked as distrusted, so rely on none of its heads: ${origin}`, cause && { cause });
    Object.assign(this, { origin, outcomes });
  }
}

/** Thrown by a round that left something undone. `setAside` has the checkpoints that no listed key verifies, and `withheld` those whose proofs their logs withhold. */
export class RoundError extends Error {
  name = "RoundError";

  constructor(problems, outcomes, setAside) {
    super(problems.join("; "));
    const withheld = outcomes.filter(({ cause }) => cause === "withheld").map(({ head }) => head.checkpoint);
    Object.assign(this, { outcomes, setAside, withheld });
  }
}

export class Client {
  #options;
  #store;
  #last; // the state after the last change, as JSON
  #unsaved = false;
  #rests = new Map(); // until when each busy relay has asked the client to stay away
  #verified; // the stored directory that was last opened, since every step of a round needs it

  /**
   * @param keeper    the public key that signs the network's directory
   * @param directory the URL of any node; without it, begin with useDirectory
   * @param logs      entries to use in place of the directory's, so that the keeper cannot choose their keys
   * @param storage   with getItem and setItem, as localStorage has; by default, memory
   * @param relays    URLs to use in place of the directory's
   * @param wait      milliseconds to wait for the auditors' verdicts; by default 40 s, and longer while a head stays unproven
   * @param timeout   milliseconds for one request, or each part of a long request or answer
   * @param requireProof whether a round that leaves any head unproven throws
   */
  constructor({ keeper, directory, logs, storage, relays, wait, timeout = 5000, requireProof }) {
    if (!keeper) throw new Error("a client needs the keeper's key");
    this.#options = { keeper: keeperKey(keeper), directory, logs, relays, wait, timeout, requireProof };
    this.#store = new Store(storage, MAX_TIMEOUTS * timeout);
  }

  /** Verifies a checkpoint and holds it. Rely on it only if this does not throw. After a ForkError, or if only the storage fails, the next round still offers it. */
  async add(checkpoint) {
    return this.#hold(await this.#open((logs) => openToHold(logs, checkpoint)));
  }

  /** Is add for each head in the text of a file, such as a tlog-proof or a Sigstore bundle. It holds all that verify before it throws for any. */
  async addFile(text) {
    let heads = [];
    const errors = [], note = (error) => errors.push(error);
    await this.#open(async (logs) => {
      const found = await openFile(logs, text);
      heads = found.heads;
      return found.error ? Promise.reject(found.error) : found;
    }).catch(note);
    for (const head of heads) await this.#hold(head).catch(note);
    if (errors.length > 0) throw errors.find((error) => error?.conflict) ?? errors.find((error) => error instanceof ForkError) ?? errors[0];
    return heads;
  }

  async #open(openWith) {
    const network = await this.#network();
    const open = async () => openWith((await this.#network()).logs);
    return openWith(network.logs).catch(async (error) => {
      if (this.#options.logs) throw error;
      // A newer directory may have its log or key, and any one node's may be old.
      await orNull(this.#refresh(this.#relays(network, { rounds: 0 }), { enough: () => orNull(open()) }));
      return open();
    });
  }

  async #hold(head) {
    let unsaved;
    const hold = (state, otherKeys) => {
      const foreignTo = otherKeys.length > 0 ? otherKeys : undefined;
      merge(state, { heads: [{ checkpoint: asHeld(head), rounds: 0, foreignTo }], logs: [head.origin], forks: [] });
      return state;
    };
    const state = await this.#update(hold, (error) => (unsaved = error));
    const forks = await verifiedForks((await this.#network()).logs, state.forks.filter(({ origin }) => origin === head.origin));
    const against = forks.filter(({ own }) => own && hasTree(own, head));
    if (against.length > 0) throw new ForkError(against, [], unsaved);
    // A bystander's other heads are spared. A program that stops at the error would never hand in a second fork.
    const suspicion = forks.find((fork) => fork.own || (isSideOf(fork, head) && !state.public?.includes(treeName(head))));
    if (suspicion) throw new ForkError([{ ...suspicion, own: undefined }], [], unsaved);
    if ((await this.#network()).logs.entry(head.origin)?.distrusted) throw new DistrustedError(head.origin, [], unsaved);
    if (unsaved) throw unsaved;
    return head;
  }

  /** Runs one round, and gives {head, rounds, status, coveredBy, cause, overBudget} for each head. A signal ends it at once, with what it has by then. */
  async pollinate({ signal } = {}) {
    // A storage that fails must not keep the heads from relays, or hide a fork.
    let unsaved;
    const update = (change) => this.#update(change, (error) => (unsaved = error));
    let network = await this.#network(signal), last, relays;
    const began = await update((state) => {
      last = { rounds: state.rounds++, first: state.first };
      relays = this.#relays(network, last);
      state.heads.forEach((held) => held.rounds++);
      return Object.assign(state, { first: relays[0] });
    });
    let { round, unlisted, problems, allTaken } = await this.#visit(network, relays, began, Boolean(unsaved), signal);
    const first = round.whereToRefresh(relays), known = await this.#storedDirectory();
    const refreshed = first === null || (await this.#refresh(rotated(relays, relays.indexOf(first)), { signal }).catch((error) => error));
    // Relays that have left the network may still run, and serve their last directory.
    if (!allTaken && refreshed === true) await orNull(this.#refresh([], { signal }));
    const newest = await this.#storedDirectory();
    // Nothing is applied yet. Most editions only change relays, and must not double the network's load.
    if (newest && newest.signed !== known?.signed && !signal?.aborted && (problems.length > 0 || rulesOf(newest) !== rulesOf(known ?? newest))) {
      [network, relays] = [{ ...newest, logs: new Logs(newest.logs) }, this.#relays(newest, last)];
      await update((state) => (state.first = relays[0]));
      const earlier = round;
      ({ round, unlisted, problems } = await this.#visit(network, relays, began, Boolean(unsaved), signal));
      await round.keepForksOf(earlier);
    }
    if (refreshed !== true) problems.unshift(refreshed.message);
    const apply = (state) => {
      if (state.rounds < began.rounds) merge(state, began); // The storage was cleared meanwhile.
      round.apply(state);
      return state;
    };
    const saved = await update((state) => {
      // If the round is cut short and the log is then distrusted, only the storage knows of the fork.
      const known = state.forks.map(({ origin }) => origin);
      const isNews = (origin) => state.logs.includes(origin) && !known.includes(origin) && !network.logs.entry(origin)?.distrusted;
      const news = apply(state).forks.map(({ origin }) => origin).filter(isNews);
      if (news.length > 0) state.untold = union(state.untold, news);
      return state;
    });
    const waitBegan = Date.now();
    await round.awaitVerdicts(this.#options.wait);
    await round.followSuspects(Date.now() - waitBegan, await verifiedForks(network.logs, saved.forks), saved.public);
    const state = await update(async (state) => {
      const sides = round.publicSides(await verifiedForks(network.logs, apply(state).forks));
      state.public = union(state.public, sides);
      await accuseUnproven(state, network.logs, round.outcomes, signal?.aborted && problems);
      const { logs = [] } = (await this.#directory(state)) ?? {};
      state.untold = state.untold?.filter((origin) => !logs.some((log) => log.origin === origin && !log.distrusted));
      return state;
    });

    round.markWithheld();
    for (const { head, coveredBy, cause } of round.outcomes) {
      if (cause === "withheld") problems.push(`the log is reported for withholding the proof of your head, so do not rely on it: ${head.origin} at size ${head.size}`);
      else if (!coveredBy && this.#options.requireProof) problems.push(`a head is unproven: ${head.origin} at size ${head.size}`);
    }

    // Nothing that a program does can prove such a head, so it is told once.
    const setAside = unlisted.filter((aside) => state.heads.some(({ checkpoint, told }) => checkpoint === aside && !told));
    const origins = union(setAside.map((checkpoint) => checkpoint.split("\n", 1)[0]));
    if (origins.length > 0) problems.unshift(`a head of a log that you use cannot be proven, since no key that signed it is listed now: ${origins.join(", ")}`);
    const latest = await this.#directory(state);
    const undone = problems.length > 0 ? [new RoundError(problems, round.outcomes, setAside)] : [];
    await this.#raiseAlarms(state, latest ? new Logs(latest.logs) : network.logs, round.outcomes, unsaved, undone);
    if (setAside.length > 0) await update(({ heads }) => heads.filter((held) => setAside.includes(held.checkpoint)).forEach((held) => (held.told = true)));
    if (undone.length > 0) throw undone[0];
    return round.outcomes;
  }

  // visit hands the heads in and gets the news, under one edition of the directory.
  async #visit(network, relays, state, toAll, signal) {
    const request = (node, path, body) => this.#request(node, path, body, signal);
    const round = new Round(network, request, await verifiedForks(network.logs, state.forks), signal), unlisted = [];
    for (const held of state.heads) {
      const head = await orNull(network.logs.openHeld(held.checkpoint));
      if (head) round.outcomes.push({ head, rounds: held.rounds, status: "retry", cause: "not-taken", overBudget: false });
      else if (!held.foreignTo?.includes(this.#options.keeper)) unlisted.push(held.checkpoint); // It waits for its key.
    }
    const allTaken = await round.handIn(relays, toAll, MAX_TIMEOUTS * this.#options.timeout);
    const problems = [!allTaken && "no relay took some of the heads", await round.fetchNews(relays, state.logs)].filter(Boolean);
    await round.checkWithheld(relays);
    return { round, unlisted, problems, allTaken };
  }

  async #raiseAlarms(state, logs, outcomes, unsaved, undone) {
    const isDistrusted = (origin) => logs.entry(origin)?.distrusted;
    // Distrust ends a bystander's alarm, but not a victim's.
    const alarms = ({ origin, own }) => state.logs.includes(origin) && (own || !isDistrusted(origin));
    const forks = (await verifiedForks(logs, state.forks)).filter(alarms);
    for (const outcome of outcomes) {
      if (forks.some(({ own }) => textOf(own) === textOf(outcome.head.checkpoint))) outcome.cause = "conflicts";
    }
    const untold = state.untold?.filter(isDistrusted) ?? [], [distrusted] = untold;
    const also = [...untold.map((origin) => new DistrustedError(origin, outcomes)), ...undone];
    if (forks.length > 0) throw Object.assign(new ForkError(forks, outcomes, unsaved), { also });
    if (distrusted) {
      await this.#update((state) => (state.untold = state.untold?.filter((origin) => origin !== distrusted)), (error) => (unsaved = error));
      throw Object.assign(new DistrustedError(distrusted, outcomes, unsaved), { also: also.slice(1) });
    }
    if (unsaved) throw unsaved;
    const unverified = state.forks.find(alarms);
    if (unverified) throw new Error(`the state has evidence against ${unverified.origin} that no known key verifies now`);
  }

  /** Looks for a newer directory, and gives true or throws. A round does so when a relay names one. */
  refresh(relays = []) {
    return this.#refresh(relays, { onUnsaved: (error) => Promise.reject(error) });
  }

  /** Switches to a signed directory, such as a copy that came with the program. One that is not newer than the client's changes nothing. */
  async useDirectory(signed) {
    const { keeper } = this.#options;
    await this.#update(async (state) => {
      // An edition from before a hand-over is old, not forged.
      const [given, old] = [await orNull(openDirectory(signed, keeper)), await this.#directory(state)];
      if (!(given?.serial < old?.serial)) await this.#useDirectory(state, signed);
    });
  }

  async #refresh(relays, { signal, onUnsaved = () => {}, enough = () => true }) {
    const failures = [];
    for (const [i, node] of [...relays, this.#options.directory].entries()) {
      // Any log can show a head that never opens. That must not send all its clients to one server.
      if (i === relays.length && failures.length < i) return true;
      try {
        if (!node) throw new Error("no node's URL is given");
        await this.#fetchDirectory(node, signal, onUnsaved);
        if (i === relays.length || (await enough())) return true;
      } catch (error) {
        failures.push(node ? `${node}: ${error.message}` : error.message);
      }
    }
    throw new Error(`fetching the directory: ${failures.join("; ")}`);
  }

  // No lock is held while a node takes its time.
  async #fetchDirectory(node, signal, onUnsaved, query = queryForDelta) {
    const old = await this.#storedDirectory();
    const { status, text } = await this.#request(node, "/v1/directory" + (old ? query(old) : ""), undefined, signal);
    if (status !== 200 && !(status === 204 && old)) throw new Error(`HTTP ${status}`);
    const use = (signed) => this.#update((state) => this.#useDirectory(state, signed()), onUnsaved);
    if (!old || query !== queryForDelta || !isDelta(text)) return use(() => (status === 204 ? old.signed : text));
    // Two editions can have one name.
    return use(() => applyDelta(old, text)).catch(() => this.#fetchDirectory(node, signal, onUnsaved, queryForNewer));
  }

  async #useDirectory(state, signed) {
    const { keeper: pinned } = this.#options, old = await this.#directory(state);
    if (old) Object.assign(state.directory, { serial: Number(old.serial), signed: old.signed }); // An earlier release may have stored a relay's padding.
    if (signed === old?.signed) return;
    // What is left of a damaged directory still keeps a former keeper and an older edition out.
    const known = old ?? (state.directory?.pinned === pinned ? state.directory : null);
    const next = await this.#openDirectory(signed, known?.keeper ?? pinned);
    if (!old && next.serial < known?.serial) throw new Error("an older edition");
    if (old && !supersedes(next, old)) return;
    const before = new Logs(old?.logs ?? []);
    await keepKeys(state.forks, before);
    for (const { origin } of next.logs.filter((log) => log.distrusted && state.logs.includes(log.origin))) {
      // That is no news after its fork, unless a head is held, which add may have just passed.
      const isNews = !state.forks.some((fork) => fork.origin === origin) || state.heads.some(({ checkpoint }) => checkpoint.startsWith(origin + "\n"));
      if (isNews && !before.entry(origin)?.distrusted) state.untold = union(state.untold, [origin]);
    }
    const after = new Logs(next.logs);
    for (const held of state.heads.filter(({ told }) => told)) {
      // If it has opened until now, it was another network that told.
      if (await orNull(Promise.any([after, before].map((logs) => logs.openHeld(held.checkpoint))))) delete held.told;
    }
    state.directory = { pinned, keeper: next.keeper, serial: Number(next.serial), signed: next.signed };
  }

  async #openDirectory(signed, keeper) {
    const directory = await openDirectory(signed, keeper);
    return { ...directory, logs: this.#options.logs ?? directory.logs };
  }

  #storedDirectory() {
    return this.#update((state) => this.#directory(state), () => {});
  }

  // With another pinned key, the stored directory counts only if that key leads to it. A damaged one counts as none.
  async #directory({ directory: stored }) {
    if (!stored) return null;
    const { signed } = stored;
    const under = (keeper) => {
      const last = this.#verified;
      if (!last || last.signed !== signed || last.keeper !== keeper) this.#verified = { signed, keeper, directory: orNull(this.#openDirectory(signed, keeper)) };
      return this.#verified.directory;
    };
    return (stored.pinned === this.#options.keeper && (await under(stored.keeper))) || under(this.#options.keeper);
  }

  async #network(signal) {
    const directory = (await this.#storedDirectory()) ?? (await this.#refresh([], { signal }).then(() => this.#storedDirectory()));
    return { ...directory, logs: new Logs(directory.logs) };
  }

  #relays(network, { rounds, first }) {
    const own = this.#options.relays;
    return own ? startingPast(first, rotated(own, rounds % own.length)) : drawSites(network.relays, first);
  }

  // Each change reads the storage afresh, under a lock, since other tabs may share it. A change
  // holds in memory even if the storage fails, and a storage that cannot be read is not written.
  #update(change, onUnsaved = (error) => Promise.reject(error)) {
    const run = async (mayWrite) => {
      let saved, state, otherKeys, toStore, unread;
      try {
        ({ state, otherKeys, toStore } = await viewOf(parseState((saved = await this.#store.read())), this.#options.keeper, (part) => this.#directory(part)));
        if (this.#unsaved) merge(state, parseState(this.#last));
      } catch (error) {
        [state, otherKeys, unread] = [parseState(this.#last), [], { error }];
      }
      const result = await change(state, otherKeys);
      [this.#last, this.#unsaved] = [JSON.stringify(state), true];
      try {
        if (unread) throw unread.error;
        const value = JSON.stringify(toStore());
        if (value !== saved) await this.#store.replace(saved, value, mayWrite);
        this.#unsaved = false;
      } catch (error) {
        await onUnsaved(error);
      }
      return result;
    };
    return inTurn(run);
  }

  // A redirect could lead to the log, and a cookie or a cached ETag is a tag.
  // Up to half as much again is added at random, so that clients neither come back together nor at a time that marks them.
  #noteRest(relay, { status, headers }) {
    const seconds = [429, 503].includes(status) && headers.get("Retry-After");
    if (/^\d+$/.test(seconds)) this.#rests.set(relay, performance.now() + Math.min(Number(seconds), LONGEST_REST) * (1000 + 500 * Math.random()));
  }

  async #awaitRest(relay, signal) {
    const left = (this.#rests.get(relay) ?? 0) - performance.now();
    if (left > this.#options.timeout) throw new Error("the relay is busy");
    if (left > 0) await sleep(left, signal);
  }

  async #request(node, path, body, signal) {
    const isHandIn = path.startsWith("/v1/pollinate");
    if (isHandIn) await this.#awaitRest(node, signal);
    signal?.throwIfAborted();
    const { timeout } = this.#options, abort = new AbortController(), end = performance.now() + MAX_TIMEOUTS * timeout;
    const giveUp = () => abort.abort(new DOMException("the node took too long", "TimeoutError"));
    const cutShort = () => abort.abort(signal.reason);
    signal?.addEventListener("abort", cutShort);
    const sending = timeout * Math.min(Math.floor((body?.length ?? 0) / PROGRESS), MAX_SEND_TIMEOUTS);
    let stall = setTimeout(giveUp, sending + timeout);
    const startAnew = () => {
      clearTimeout(stall);
      stall = setTimeout(giveUp, Math.min(timeout, end - performance.now()));
    };
    try {
      const response = await fetch(node.replace(/\/+$/, "") + path, {
        method: body ? "POST" : "GET", body, signal: abort.signal,
        redirect: "error", credentials: "omit", cache: "no-store", referrerPolicy: "no-referrer",
      });
      if (isHandIn) this.#noteRest(node, response);
      startAnew(); // The request may have used most of the first timeout.
      const reader = response.body?.pipeThrough(new TextDecoderStream()).getReader();
      let text = "";
      for (let part, counted = 0; reader && !(part = await reader.read()).done; ) {
        if ((text += part.value).length > MAX_ANSWER) throw (await reader.cancel(), new Error("the answer is too long"));
        if (text.length - counted < PROGRESS) continue;
        counted = text.length;
        startAnew();
      }
      if (valuesIn(text) > MAX_VALUES) throw new Error("the answer has too many values");
      return { status: response.status, text };
    } finally {
      clearTimeout(stall);
      signal?.removeEventListener("abort", cutShort);
    }
  }
}
