// One round of pollination: hand-ins, tickets and news of forks. Nothing that a relay says is believed unverified.

import { consistent, cosigned, inSeries, parseJSON, verifyEvidence } from "./verify.js";

// A backlog goes in portions, so that each request and its answer cross a slow link within the
// timeouts. Their size is fixed: one that followed the link or the relay could mark the client.
const PORTION_HEADS = 8, PORTION_BYTES = 4 << 10;
const MAX_BODY = 1 << 20, FIRST_COLLECT_MS = 2000, FIRST_WAIT_MS = 40_000, LONGEST_WAIT_MS = 480_000;
// So many relays are asked about another's word. In an outage of the auditors every client asks them all.
const SECOND_OPINIONS = 2;
const NO_NEWS = "no relay gave the news of forks";

export const orNull = (promise) => promise.catch(() => null);
export const rotated = (list, by) => [...list.slice(by), ...list.slice(0, by)];

// sleep ends early, and without an error, at the signal.
export const sleep = (ms, signal) => new Promise((resolve) => {
  const end = () => (clearTimeout(timer), signal?.removeEventListener("abort", end), resolve());
  const timer = setTimeout(end, signal?.aborted ? 0 : ms);
  signal?.addEventListener("abort", end);
});

// Evidence is stored with the keys that verified it, so that no later directory can take it back.
export function keysOf(logs, origin) {
  const { key, keys, api } = logs.entry(origin);
  return { origin, key, keys, api };
}

export const treeName = ({ origin, size, root }) => `${origin} ${size} ${root}`;
export const isSideOf = (evidence, head) => evidence.heads.map(treeName).includes(treeName(head));

export class Round {
  outcomes = [];
  #tickets = [];
  #forks = [];
  #known; // the verified evidence of earlier rounds
  #forked = new Map();
  #listless = new Set(); // the relays whose answers lack the pollen, and so that list: a proxy may have dropped the query
  #dated; // the first answer whose news is fresh, and its relay
  #stale; // the first whose news is not
  #withheld = []; // the reports that relays have passed on, each with its relay
  #network;
  #request;
  #signal;

  constructor(network, request, known = [], signal = undefined) {
    this.#signal = signal;
    this.#known = known;
    this.#network = network;
    this.#request = request;
  }

  async #ask(...request) {
    const answer = await orNull(this.#request(...request));
    const json = await orNull((async () => parseJSON(answer.text))());
    return { ...json, status: answer?.status, isJSON: json !== null };
  }

  // handIn reports whether every head was acknowledged or proven. If rounds cannot be counted, the
  // same relay may come first each time and drop the heads, so toAll goes on after an acknowledgement.
  async handIn(relays, toAll, turn) {
    const open = (orTaken) => this.outcomes.filter((outcome) => (orTaken || outcome.status !== "durable") && !outcome.coveredBy);
    const bySize = new Map();
    for (const outcome of this.outcomes) {
      const size = `${outcome.head.size} ${outcome.head.origin}`, rival = bySize.get(size);
      if (rival) await Promise.all([this.#compare(outcome, rival.head), this.#compare(rival, outcome.head)]);
      else bySize.set(size, outcome);
    }
    // Only another relay shows whether it is a relay that drags, or the client's own link. So a slow one's turn ends, and it gets a last one.
    const queue = [...relays];
    for (const [place, relay] of queue.entries()) {
      const end = place < Math.min(relays.length, queue.length - 1) ? performance.now() + turn : Infinity;
      for (const left = open(toAll); left.length > 0; ) {
        if (performance.now() > end) {
          queue.push(relay);
          break;
        }
        let size = 0;
        const over = left.findIndex(({ head }, i) => (size += new Blob([inSeries(head)]).size + 1) > (i < PORTION_HEADS ? MAX_BODY : PORTION_BYTES) && i > 0);
        if (!(await this.#offer(relay, left.splice(0, over < 0 ? left.length : over)))) break;
      }
    }
    return open().length === 0;
  }

  async #offer(relay, outcomes) {
    const answer = await this.#ask(relay, "/v1/pollinate?pollen=1&brief=1", outcomes.map(({ head }) => inSeries(head)).join("\n"));
    if (!oneEach(answer.heads, outcomes)) return false;
    this.#forked.set(relay, listOf(answer.forked));
    if (answer.pollen || answer.forked || answer.partial) this.#noteNews(relay, answer);
    // A busy relay leaves the pollen out too, and is spared a further request.
    if (!answer.pollen && !answer.forked && !answer.heads.some(({ status }) => status === "retry")) this.#listless.add(relay);
    const ticket = typeof answer.ticket === "string" && answer.ticket, open = new Map();
    const answered = answer.heads.map((said) => said.status !== "durable" || Boolean(said.proof));
    for (const [i, outcome] of outcomes.entries()) {
      const said = answer.heads[i];
      const pollen = listOf(answer.pollen).find((note) => typeof note === "string" && note.startsWith(outcome.head.origin + "\n"));
      outcome.status = ["durable", "refused"].includes(said.status) ? said.status : "retry";
      if (said.status === "durable") outcome.cause = ticket ? "waiting" : "no-proof";
      await this.#judge(outcome, { common: pollen, ...said });
      if (!answered[i]) open.set(i, outcome);
    }
    if (ticket) this.#tickets.push({ relay, ticket, outcomes, open, answered });
    return true;
  }

  #noteNews(relay, news) {
    if (news.partial) this.#stale ??= { relay, asOf: news.as_of };
    else this.#dated ??= { relay, edition: news.edition };
    this.#withheld.push(...listOf(news.withheld).map((report) => ({ ...report, relay })));
  }

  // The relay to ask for the directory, or null if fresh news has shown that there is no newer one.
  whereToRefresh(relays) {
    const { relay = relays[0], edition } = this.#dated ?? {}, { serial, signedAt = "" } = this.#network;
    const isKnown = edition?.serial < serial || (edition?.serial === Number(serial) && (edition.signed_at ?? "") === signedAt);
    return isKnown ? null : relay;
  }

  async #judge(outcome, said) {
    const { logs, auditors, quorum } = this.#network, { head } = outcome;
    outcome.overBudget ||= said.over_budget === true || said.reason === "head-rate";
    const common = await orNull(logs.open(said.common));
    if (common?.origin === head.origin && (await consistent(head, common, said.proof ?? []))) {
      if (await orNull(cosigned(said.common, auditors, quorum))) Object.assign(outcome, { coveredBy: common, cause: undefined });
      else outcome.cause = "no-quorum";
    } else if (said.proof) {
      outcome.cause = common ? "bad-proof" : "unknown-key";
    }
    if (common) await this.#compare(outcome, common);
    await this.#record(outcome, said.evidence);
  }

  // Heads of one size need no proof to be compared.
  async #compare(outcome, other) {
    const { origin, size, root, checkpoint } = outcome.head;
    if (other.origin !== origin || other.size !== size || other.root === root) return;
    await this.#record(outcome, { origin, size, heads: [checkpoint, other.checkpoint], roots: [root, other.root], proofs: [[], []] });
  }

  async #record(outcome, alleged) {
    const { head } = outcome, evidence = await orNull(verifyEvidence(this.#network.logs, alleged));
    if (!evidence) return;
    const own = isSideOf(evidence, head);
    if (own && !outcome.coveredBy) outcome.cause = "conflicts";
    this.#keep(evidence, own ? head.checkpoint : undefined);
  }

  #keep({ origin, json }, own) {
    const fork = { origin, own, evidence: json, log: keysOf(this.#network.logs, origin) };
    if (![...this.#known, ...this.#forks].some((kept) => saysTheSame(kept, fork))) this.#forks.push(fork);
  }

  // No wait delays the first alarm about a log. Later rounds do wait: the head may be the fork's public side, and the others must get their proofs.
  #hasFirstAlarm() {
    const isAlarm = ({ own }) => own && this.outcomes.some(({ head, coveredBy }) => !coveredBy && own === head.checkpoint);
    return this.#forks.some((fork) => isAlarm(fork) && !this.#known.some(({ origin, own }) => own && origin === fork.origin));
  }

  // A new conflict needs no verdict.
  #awaited({ open }) {
    return [...open.values()].filter(({ head, coveredBy }) => !coveredBy && !this.#forks.some(({ own }) => own === head.checkpoint));
  }

  // Only a ticket can prove an old head, so a fixed wait would never do where crowds are slower than that.
  #patience() {
    const rounds = this.#tickets.flatMap((ticket) => this.#awaited(ticket)).reduce((most, { rounds }) => Math.max(most, rounds), 2);
    return Math.min(FIRST_WAIT_MS * 2 ** (rounds - 2), LONGEST_WAIT_MS);
  }

  // The longer waits are for slow crowds, and a head that auditors hold has had its crowd.
  awaitVerdicts(wait) {
    const heldUntil = Date.now() + (wait ?? FIRST_WAIT_MS);
    return this.#followTickets(wait ?? this.#patience(), ({ cause }) => !this.#hasFirstAlarm() && (cause !== "unjudged" || Date.now() < heldUntil));
  }

  async #followTickets(wait, matters) {
    const end = Date.now() + wait, waiting = () => this.#tickets.filter((ticket) => this.#awaited(ticket).some(matters));
    for (let gap = FIRST_COLLECT_MS; waiting().length > 0 && Date.now() < end && !this.#signal?.aborted; gap *= 1.5) {
      await sleep(Math.min(gap, end - Date.now()), this.#signal);
      for (const ticket of waiting()) await this.#collect(ticket); // At once, they would share a slow link, and all time out.
    }
  }

  // Only a ticket can clear a bystander's old head, or show that a report covers a head, so a short wait must not decide either.
  followSuspects(waited, forks, cleared = []) {
    const isSuspect = ({ head, cause }) => cause !== "conflicts" && !cleared.includes(treeName(head)) && forks.some((fork) => isSideOf(fork, head));
    const mayBeWithheld = (outcome) => outcome.cause === "waiting" && outcome.rounds > 1 && this.#reportsOn(outcome).some((report) => !names(report, outcome.head));
    return this.#followTickets(FIRST_WAIT_MS - waited, (outcome) => isSuspect(outcome) || mayBeWithheld(outcome));
  }

  // What is skipped follows from the relay's own words, and so tells it nothing.
  async #collect({ relay, ticket, outcomes, open, answered }) {
    const skip = answered.flatMap((yes, i) => (yes ? [i] : [])).join(",");
    const answer = await this.#ask(relay, "/v1/collect" + (skip && `?skip=${skip}`), ticket);
    if (answer.status !== 404 && !oneEach(answer.heads, outcomes)) return;
    for (const [i, said] of listOf(answer.heads).entries()) answered[i] ||= !["waiting", "held"].includes(said?.state);
    for (const [i, outcome] of open) {
      const said = answer.status === 404 ? null : answer.heads[i];
      if (said?.state === "waiting") continue;
      const isHeld = said ? said.state === "held" : outcome.cause === "unjudged";
      if (!outcome.coveredBy) outcome.cause = isHeld ? "unjudged" : said ? "bad-proof" : "ticket-lost";
      if (said && isHeld) continue; // Its verdict may still come.
      if (said) await this.#judge(outcome, said);
      open.delete(i);
    }
  }

  async #fetchList(relay) {
    const page = await this.#ask(relay, "/v1/forks?brief=1");
    for (const piece of listOf(page.forks)) {
      const evidence = await orNull(verifyEvidence(this.#network.logs, piece));
      if (evidence) this.#keep(evidence);
    }
    return page.status === 200 && page.isJSON && !page.partial ? page : null;
  }

  // Whether it asks does not depend on which logs the client uses, or on its own conflicts.
  // It gives the problem if no relay gave its list, and the round has heard from none, only old news, or of a fork in one of the used logs.
  async fetchNews(relays, used) {
    const isNews = (origin) => !this.#known.some((fork) => fork.origin === origin && !fork.own);
    const first = relays.findIndex((relay) => this.outcomes.length === 0 || this.#listless.has(relay) || this.#forked.get(relay)?.some(isNews));
    const stale = !this.#dated && this.#stale;
    if (first < 0 && !stale) return undefined;
    for (const relay of first < 0 ? secondOpinions(relays, stale.relay) : rotated(relays, first)) {
      const page = await this.#fetchList(relay);
      if (page) return this.#noteNews(relay, page);
    }
    if (stale) return `${NO_NEWS}: ${stale.relay} may be cut off, so this round is no all-clear`;
    const isDoubt = (origin) => used.includes(origin) && ![...this.#known, ...this.#forks].some((fork) => fork.origin === origin);
    return this.outcomes.length === 0 || [...this.#forked.values()].flat().some(isDoubt) ? NO_NEWS : undefined;
  }

  #reportsOn({ head, coveredBy }) {
    return this.#withheld.filter(({ origin }) => !coveredBy && origin === head.origin);
  }

  // A report cannot be verified, so one that concerns an unproven head is dropped if the next relay does not have it.
  async checkWithheld(relays) {
    const [report] = this.outcomes.flatMap((outcome) => this.#reportsOn(outcome));
    for (const relay of report ? secondOpinions(relays, report.relay).filter((relay) => relay !== report.relay) : []) {
      const page = await this.#fetchList(relay);
      if (!page) continue;
      this.#withheld = this.#withheld.filter(({ origin }) => listOf(page.withheld).some((other) => other?.origin === origin));
      return;
    }
  }

  // A report names only a few heads, so it also counts for each of that log that auditors cannot judge,
  // but not in that head's first round, when it may only be young.
  markWithheld() {
    for (const outcome of this.outcomes.filter(({ cause }) => cause !== "conflicts")) {
      const concerns = (report) => (outcome.cause === "unjudged" && outcome.rounds > 1) || names(report, outcome.head);
      if (this.#reportsOn(outcome).some(concerns)) outcome.cause = "withheld";
    }
  }

  #proven() {
    return this.outcomes.flatMap(({ head, coveredBy }) => (coveredBy ? [head, coveredBy] : []));
  }

  // A round that begins again keeps the evidence that still verifies, since the next relay may fail, or hide it.
  async keepForksOf(earlier) {
    for (const { evidence: json, own } of earlier.#forks) {
      const evidence = await orNull(verifyEvidence(this.#network.logs, json));
      if (evidence) this.#keep(evidence, own);
    }
  }

  // publicSides names the sides of these forks that the round has proven.
  publicSides(forks) {
    return this.#proven().filter((head) => forks.some((fork) => isSideOf(fork, head))).map(treeName);
  }

  // apply lets the proven heads go. They are on a fork's public side, so evidence is not against them,
  // nor against one that another round has let go.
  apply(state) {
    const proven = new Set(this.#proven().map(({ checkpoint }) => treeOf(checkpoint)));
    state.heads = state.heads.filter((held) => !proven.has(treeOf(held.checkpoint)));
    const held = new Set(state.heads.map(({ checkpoint }) => treeOf(checkpoint)));
    const forks = [...state.forks, ...this.#forks].map((fork) => (fork.own && !held.has(treeOf(fork.own)) ? { ...fork, own: undefined } : fork));
    const newestFirst = forks.reverse();
    state.forks = newestFirst.filter((fork, i) => i === newestFirst.findIndex((other) => saysTheSame(other, fork))).reverse();
  }
}

// The signature lines of a head's canonical form change with its log's keys.
export const textOf = (checkpoint = "") => checkpoint.slice(0, checkpoint.lastIndexOf("\n\n"));
const treeOf = (checkpoint) => textOf(checkpoint).split("\n", 3).join("\n");
export const saysTheSame = (a, b) => a.origin === b.origin && textOf(a.own) === textOf(b.own);
// Among few relays the last is the doubted one itself, whose trouble may be over.
const secondOpinions = (relays, doubted) => rotated(relays, relays.indexOf(doubted) + 1).slice(0, SECOND_OPINIONS);
const listOf = (value) => (Array.isArray(value) ? value : []);
const names = ({ sizes }, head) => listOf(sizes).includes(Number(head.size));
const oneEach = (results, heads) => listOf(results).length === heads.length && results.every((result) => result && typeof result === "object");
