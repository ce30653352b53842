// The types of treepollen.js. docs/client.md has the rules.

export interface Tree {
  size: bigint;
  /** In base64. */
  root: string;
}

/** A head whose signature has been verified. */
export interface Head extends Tree {
  origin: string;
  /** Its canonical form. */
  checkpoint: string;
}

export interface Evidence {
  origin: string;
  size: bigint;
  heads: [Head, Head];
  /** For `treepollen verify`. */
  json: string;
}

export interface Fork extends Evidence {
  /** The checkpoint of yours that conflicts, if any. */
  own?: string;
}

/** What a round did with one head. */
export interface Outcome {
  head: Head;
  rounds: number;
  status: "durable" | "refused" | "retry";
  /** Set once the head is proven and let go. */
  coveredBy?: Head;
  /** Why the head is kept. A round with any such head is no all-clear. */
  cause?: "not-taken" | "waiting" | "no-proof" | "no-quorum" | "bad-proof" | "unknown-key" | "ticket-lost" | "unjudged" | "withheld" | "conflicts";
  overBudget: boolean;
}

export interface Options {
  /** The public key that signs the network's directory. */
  keeper: string;
  /** The URL of any node. Without it, begin with `useDirectory`. */
  directory?: string;
  /** Entries to use in place of the directory's, so that the keeper cannot choose their keys. */
  logs?: LogEntry[];
  /** Such as localStorage. By default, memory. */
  storage?: {
    getItem(key: string): string | null | Promise<string | null>;
    setItem(key: string, value: string): unknown;
  };
  /** URLs to use in place of the directory's. */
  relays?: string[];
  /** Milliseconds to wait for the auditors' verdicts. A head that is a side of evidence gets up to 40 s even so. */
  wait?: number;
  /** Milliseconds for one request, or each part of a long answer. */
  timeout?: number;
  /** Whether a round that leaves any head unproven throws a RoundError. */
  requireProof?: boolean;
}

export class Client {
  constructor(options: Options);
  /** Verifies a checkpoint and holds it. Rely on it only if this does not throw. */
  add(checkpoint: string): Promise<Head>;
  /** Is add for each head in the text of a file. */
  addFile(text: string): Promise<Head[]>;
  /** Runs one round. A signal ends it at once, with what it has by then. */
  pollinate(options?: { signal?: AbortSignal }): Promise<Outcome[]>;
  /** Looks for a newer directory. A round does so when a relay names one. */
  refresh(relays?: string[]): Promise<true>;
  /** Switches to a signed directory, such as a copy that came with the program, if it is newer. */
  useDirectory(signed: string): Promise<void>;
}

export class ForkError extends Error {
  private constructor();
  /** Whether one of your own heads conflicts. */
  conflict: boolean;
  /** The pieces against your own heads come first. */
  forks: Fork[];
  outcomes: Outcome[];
  /** What else the round has to tell. */
  also: (DistrustedError | RoundError)[];
}

export class DistrustedError extends Error {
  private constructor();
  origin: string;
  outcomes: Outcome[];
  /** What else the round has to tell. */
  also: (DistrustedError | RoundError)[];
}

/** A round left something undone. */
export class RoundError extends Error {
  private constructor();
  outcomes: Outcome[];
  /** The checkpoints that no listed key verifies. They stay stored. */
  setAside: string[];
  /** The checkpoints whose logs are reported for withholding their proofs. Do not rely on them. */
  withheld: string[];
}

/** An entry of a logs file. */
export interface LogEntry {
  origin: string;
  key?: string;
  keys?: string[];
  api?: string;
  distrusted?: boolean;
}

export class Logs {
  constructor(entries: LogEntry[]);
  entry(origin: string): LogEntry | undefined;
  origins(): string[];
  matcherOfLines(origin: string): Promise<(line: string) => boolean>;
  open(note: string, options?: { outsized?: boolean }): Promise<Head>;
  openHeld(note: string): Promise<Head>;
}

export interface NodeEntry {
  name: string;
  key: string;
  url?: string;
  zone?: string;
  operator?: string;
}

export interface Directory {
  signed: string;
  keeper: string;
  serial: bigint;
  /** In RFC 3339, if the edition says. */
  signedAt?: string;
  /** How often a keeper has handed over. */
  handovers: number;
  quorum: number;
  logs: LogEntry[];
  relays: NodeEntry[];
  auditors: NodeEntry[];
}

export function openDirectory(signed: string, keeper: string): Promise<Directory>;
export function openFile(logs: Logs, text: string): Promise<{ heads: Head[]; error?: Error }>;
export function verifyEvidence(logs: Logs, evidence: string | object): Promise<Evidence>;
export function consistent(from: Tree, to: Tree, proof: string[]): Promise<boolean>;
export function cosigned(note: string, auditors: NodeEntry[], need: number): Promise<boolean>;
